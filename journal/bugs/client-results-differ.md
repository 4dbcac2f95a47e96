# The clients return other values than the JSON API, or none

- Ids: clients-14
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

Through Arrow, a TIMETZ lost its offset, BIT and BIGNUM arrived as internal bytes, and a large UHUGEINT became negative. A string of more than 20,000,000 characters failed in the Java client and the CLI.

## Cause

DuckDB's Arrow export has no type for these values. The Java client and the CLI kept Jackson's default limits.

## Fix

`ArrowRanges` sends TIMETZ, BIT and BIGNUM as text, and refuses them inside a nested value. It also refuses the large UHUGEINT; see [small-sql-cases.md](small-sql-cases.md).
The Java client and the CLI share a mapper without a limit on strings.

## Failed attempts

None.

## Cost

These three types are strings in Arrow results. Speed was not measured.

## Tests

`TransferTest.exportsTypeWithoutArrowCounterpartAsText` and `LockstepClientTest.readsStringAboveJacksonsDefaultLimit` failed without the fix. The reproduction holds.
