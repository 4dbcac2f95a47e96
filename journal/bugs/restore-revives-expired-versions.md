# A restore brings back versions that have just expired

- Ids: N27b
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the known bugs

## Symptom

The catalog was lost between a rotation and cleanup's next commit. Seven versions that had given `VERSION_EXPIRED` were
readable after the restore.

## Cause

`Retention.createInitialRecord` takes the version index for the retained set. The index drops a version only when cleanup
commits the release of garbage.

## Fix

After a rotation that expires versions, the rotating node stores the retained set under `retained/` (`RetainedBackups`), and a restore retains
no more than that. A backup before the swap could expire a version that a concurrent pin has kept. So it follows the swap, and a node
makes sure that it exists before it answers `VERSION_EXPIRED`.
`verify` [did not check that object](verify-ignores-retained-backup.md) at first.

## Failed attempts

None.

## Cost

One PUT, one deletion and two listings for each such rotation, and one listing on each other node that refuses a version after it; not measured.
During a store outage, that refusal can be `UNAVAILABLE` instead.

## Tests

`RetentionTest.keepsVersionsExpiredAfterCatalogLossBeforeCleanup`, `completesTheBackupOfAnExpiryBeforeItRefusesTheVersion` and
`keepsATaggedVersionAmongExpiredOnesAfterCatalogLoss` failed without the fix. The reproduction holds.
