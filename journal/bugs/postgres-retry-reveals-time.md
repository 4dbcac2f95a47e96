# A PostgreSQL retry revealed another token's `now()`, or changed its own

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), reading the fix that [reuses `now()`](postgres-retry-sees-later-writes.md)

## Symptom
A token wrote its own table under the committed key of a dataset that it cannot read. `SELECT now()` then gave the start of that other transaction.
A retry with `lockstep.version` that queried `now()` before and after its first write got two times. Commit 989b95bc had neither bug.

## Cause
The first write of a retry always took the time of the key's outcome.

## Fix
It takes that time only if the token can read every table that the commit changed, and no query of the transaction has used `now()`.
Otherwise the retry keeps its own time, which [counts as a random value](postgres-retry-of-old-outcome-sees-later-writes.md).

## Failed attempts
None.

## Cost
The queries before a transaction's first write are bound once more, and the retry of a limited token reads the commit's root. Not measured.

## Tests
`SecurityTest.getsTheTimeOfAKeyOnlyIfItCanReadThatCommit` (two of three cases) and `FixedVersionRetryTest.keepsTheTimeThatItHasRead` failed without the fix.
`readsNoLaterWriteAfterAQueryWithoutTheTime` guards a retry whose first query does not use the clock.
