# A PostgreSQL retry treats a rolled-back write as volatile

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

A job inserted `now()` after a savepoint, rolled that back, read the table and updated it. Its retry read the updated row. It then got `22L01`, or committed with a value that the first run had not seen. A failed insert had the same effect.

## Cause

`ROLLBACK TO` kept the mark that makes a retry [read the committed version](postgres-retry-reads-uncommitted-values.md) of a table.

## Fix

A savepoint records the number of marked tables, and `ROLLBACK TO` removes the later marks.

## Failed attempts

None.

## Cost

None.

## Tests

`RetryTest.ignoresAVolatileWriteThatWasRolledBack` failed without the fix; `readsTheCommittedValueOfAVolatileWriteBeforeASavepoint` is its control. The reproduction holds.
