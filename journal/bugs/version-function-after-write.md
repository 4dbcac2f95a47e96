# `lockstep_version()` after a write named a version that was not read

- Ids: transactions-11
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing transactions and DML

## Symptom
After three INSERTs on base version 1, the function returned 4, so a job that stored it as its watermark skipped changes.

## Cause
Each of a transaction's writes is a provisional snapshot with the next version number, and the binder used that number.

## Fix
A snapshot carries the version below its provisional layers, and the function returns that.

## Failed attempts
None.

## Cost
None.

## Tests
`HistoryTest.givesTheBaseVersionToAStatementThatFollowsAWrite` failed without the fix. The reproduction holds.
