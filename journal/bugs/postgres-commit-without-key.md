# After a failed first write, a transaction commits without its key

- Ids: leads-2
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the leads of other testers

## Symptom

The catalog was unreachable during the first write. After `ROLLBACK TO` and a second write, the commit had no key, so its retry committed again.

## Cause

`TransactionBlock` set `hasWritten` before it pinned the history and claimed the key, and later writes skipped both.

## Fix

`prepareWrite` sets the flag last, and `Transaction.claimKey` changes nothing if it fails. If `ROLLBACK TO` undoes the `SET` of a claimed key,
further writes are refused with `25001`.

## Failed attempts

None.

## Cost

None.

## Tests

`FailedFirstWriteTest` and `RetryTest.refusesWritesAfterARollbackOfTheKey` failed without the fix. The reproduction holds.
