# A PostgreSQL retry's query sees later writes of its transaction

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the clients and connectors
- Known issue: On the PostgreSQL port, if the retry of a committed transaction queries a table to which it has written `now()` or a random value, it also sees the transaction's later writes to that table; nothing is written twice.

## Symptom

A job ran `UPDATE t SET ts = now()`, `SELECT n FROM t` and `UPDATE t SET n = n + 1`. Its first run read 0. Its retry read 1, and `COMMIT` succeeded.

## Cause

Such a query [reads the committed version](bug-postgres-retry-reads-uncommitted-values.md), the only place that has the first run's values. The state between two statements is not stored.

## Fix

The retry needs the first run's `now()` and random values, which the outcome would have to store. Failing its `COMMIT` with `22L01` instead would break the promise that equal writes replay.

## Failed attempts

None.

## Cost

Not fixed.

## Tests

`RetryTest.readsNoLaterWriteOfATableWithAVolatileValue` is expected to fail.
