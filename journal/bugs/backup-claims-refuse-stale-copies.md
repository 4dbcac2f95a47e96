# Backups are refused at stale copies, and concurrent ones can need a retry

- Status: open
- Ids: atkops-2 (the remainder), atkops-3, atkops-4
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of the operator's tools

## Symptom

Each case fails with an error, and damages no backup.

1. A copy or replica of a location that lacks the original's last backup is refused as "another history". A copy under the same URI in another store still shares its original's claims, so only the first to get a backup continues.
2. `set-store-endpoints` accepts a copy of the warehouse that was made before the last backup. Backups and pruning at that location are then refused, until the object that the error names is copied from the former store.
3. Of six concurrent backups to one location on a store of three members, a few percent fail with a retryable error. Release 0.3.0 had it in 1 of 342.

## Cause

1. A backup deletes the [claim](two-histories-share-backup-location.md) that the copy's index names.
2. A backup changes the warehouse's prefix without a pack, and the catalog has no record of the claim.
3. By the error's text, `StoredRegister.tryReplace` deletes a revision while another writer still stores that key. Each backup now updates the index twice.

## Attempts

None, for lack of time. Untested ideas: keep replaced claims for a while; compare `backup-claims/` with the former store if it answers; let `tryReplace` return false on that error if a higher revision exists.

## Tests

`continuesACopyOfALocationThatLacksTheLastBackup` and `refusesAMoveToAStoreThatLacksTheLastClaim` of `DivergedBackupTest` are expected to fail. The third case has no test.
