# A restore brings back versions that have just expired

- Ids: N27b
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the known bugs
- Known issue: After `catalog restore`, versions that expired since cleanup's last commit are readable again for one period, with their correct rows.

## Symptom

The catalog was lost between a rotation and cleanup's next commit. Seven versions that had given `VERSION_EXPIRED` were
readable after the restore.

## Cause

`Retention.createInitialRecord` takes the version index for the retained set. The index drops a version only when cleanup
commits the release of garbage.

## Fix

The retained set needs a backup in the store at each rotation. A backup before the swap could expire a version that a
concurrent pin has kept, so it must follow the swap, and a node must complete it before it answers `VERSION_EXPIRED`,
as for tags.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`RetentionTest.keepsVersionsExpiredAfterCatalogLossBeforeCleanup` is expected to fail.
