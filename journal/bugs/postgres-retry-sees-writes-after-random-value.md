# A PostgreSQL retry's query of random values sees later writes of its transaction

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the clients and connectors
- Known issue: On the PostgreSQL port, if the retry of a committed transaction queries a table that it has written with a random value, `statement_timestamp()` or `lockstep.snapshot_reads`, it also sees the transaction's later writes to that table; nothing is written twice.

## Symptom
A job inserts a random value, counts the table's rows, and inserts another row. Its first run counts 1. Its retry counts 2, and `COMMIT` succeeds.

`now()` has the same effect if the outcome lacks the first run's time, because a node or a sequencer of an earlier release has handled it.

## Cause
Such a query [reads the committed version](postgres-retry-reads-uncommitted-values.md), the only place that has the first run's values. The state between two statements is not stored.

## Fix
The outcome would have to store a seed for the random functions, as it [stores `now()`](postgres-retry-sees-later-writes.md), and their values must not depend on the order of rows.
Failing the `COMMIT` with `22L01` instead would break the promise that equal writes replay, also where the query's result is right.

## Failed attempts
None.

## Cost
Not fixed.

## Tests
`RetryTest.readsNoLaterWriteOfATableWithARandomValue` is expected to fail.
