# A restore lost the tags if their newest object was lost along with the catalog

- Status: fixed
- Ids: K9
- Rank: 2
- Found by: the developer (a model) of [the verification of the settings](verify-ignores-settings.md), from the code

## Symptom

`catalog restore` exited 0 with older tags or none, and the tagged versions expired.

## Cause

The store had one object for the current settings, and nothing else named it.

## Fix

Each change also stores `tags-copy/COUNT`, and a restore uses whichever of the two is intact. Settings from before the upgrade get theirs with the next rotation of the retention record, a twelfth of the period later. A store that loses both equals one that never had the change; see [the limit](store-rollback-with-lost-catalog.md).

## Failed attempts

None.

## Tests

`RetentionTest.keepsTagsWhenTheCatalogAndTheirNewestObjectAreLost` and `addsTheSecondCopyToTheSettingsOfAnEarlierRelease` failed without the fix.

## Cost

One more PUT for each change of the tags or the period, and one HEAD for each rotation.
