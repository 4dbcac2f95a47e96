# A PostgreSQL retry's query saw later writes of its transaction

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom
A job ran `UPDATE t SET ts = now()`, `SELECT n FROM t` and `UPDATE t SET n = n + 1`. Its first run read 0. Its retry read 1, and `COMMIT` succeeded.

## Cause
Such a query [read the committed version](postgres-retry-reads-uncommitted-values.md), the only place that had the first run's `now()`. The state between two statements is not stored.

## Fix
The intent and the outcome of a keyed transaction record its `now()`. From its first write on, a retry uses that time, so it writes the same rows and queries its own writes.
If the outcome has no time, `now()` [counts as a random value](postgres-retry-of-old-outcome-sees-later-writes.md). [Random values](postgres-retry-sees-writes-after-random-value.md) still need that version.

## Failed attempts
None.

## Cost
The request that claims an attempt, the intent and the outcome have one more field, of 10 bytes, only for keyed PostgreSQL transactions. Earlier releases ignore and drop it. Speed not measured.

## Tests
`RetryTest.readsNoLaterWriteOfATableWithAVolatileValue` failed without the fix. `readsTheTimeOfTheFirstRunAndNoLaterWrite` covers the other spellings and a view. The reproduction holds.
