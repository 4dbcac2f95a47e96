# A PostgreSQL retry saw later writes if its outcome had no start time

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fix that [reuses `now()`](postgres-retry-sees-later-writes.md)

## Symptom
A job ran `UPDATE t SET n = n - 10`, `SELECT n FROM t` and `UPDATE t SET n = n - 5`. Its first run read 90. Its retry read 85, and `COMMIT` succeeded. A job that computed a write from that query, or queried a table that it later dropped, got `22L01`.
This happened if 989b95bc had run the job, had been the sequencer, or had taken over as sequencer since. Nothing was written twice.

## Cause
Without the first run's `now()`, a query of any written table read the committed version, even if no write had used the clock.

## Fix
A statement reports whether it depends on `now()`. Without a recorded time, only such a write makes its table [volatile](postgres-retry-sees-writes-after-random-value.md).

## Failed attempts
None.

## Cost
One more pass over the syntax tree when a statement is compiled; not measured.

## Tests
Both cases of `RetryTest.readsNoLaterWriteIfTheOutcomeHasNoStartTime` failed without the fix. `readsTheCommittedTimeIfTheOutcomeHasNoStartTime` covers writes that use the clock.
