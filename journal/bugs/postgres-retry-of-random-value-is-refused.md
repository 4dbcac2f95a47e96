# A PostgreSQL retry that reads back a random value and then writes does not replay

- Status: open
- Ids: K51
- Rank: 3
- Found by: an independent tester (a model), testing the retries of the PostgreSQL port

## Symptom

A transaction writes a random value, queries that table, and writes again. Its retry under the same key gets `22L01`, which names the commit, and writes nothing. A retry that reads a written `now()` gets the same error if an earlier release has stored the outcome. Release 0.2.0 replayed both, but [could give the query a wrong result](postgres-retry-sees-writes-after-random-value.md).

## Cause

Only the committed version has the first run's values, and it also has the transaction's later writes. The outcome does not record the state between two statements.

## Fix

Open. An outcome that recorded the last write of each table would let a query read the committed version once the retry has sent that write. That covers later writes of other tables, and changes the format of outcomes.
A later write of the same table needs the first run's seed or its intermediate rows.

A retry after the retention of outcomes commits again. That is a limit: no bounded record can remember every key.

## Failed attempts

Reading the committed version at every such query gave wrong counts, and was undone.

## Tests

The tests of `VolatileRetryTest` are expected failures.

## Cost

None yet.
