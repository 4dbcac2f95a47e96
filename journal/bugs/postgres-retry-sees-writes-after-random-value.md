# A PostgreSQL retry's query of random values sees later writes of its transaction

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom
A job inserts a random value, counts the table's rows, and inserts another row. Its first run counts 1. Its retry counts 2, and `COMMIT` succeeds.

`now()` has the same effect if the outcome lacks the first run's time, because a node or a sequencer of an earlier release has handled it.

## Cause
Such a query [reads the committed version](postgres-retry-reads-uncommitted-values.md), the only place that has the first run's values. The state between two statements is not stored.

## Fix

The query reads the committed version only if the retry has already sent all committed writes, which their fingerprint shows.
Otherwise it fails with `22L01`, which names the commit. The check for columns that later statements had altered became unnecessary.

## Failed attempts

Not built: failing at the later write. The client would already have the wrong count.

## Cost

A retry that reads a random value back and then writes only other tables also gets `22L01`; it used to replay. Telling the two apart needs
the last write of each table in the outcome. So does a retry whose outcome has the fingerprint of `989b95bc`.

## Tests

`RetryTest.readsNoLaterWriteOfATableWithARandomValue` failed without the fix.
