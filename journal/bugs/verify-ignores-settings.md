# `verify` passed a store that `catalog restore` could not open, or opened without its tags

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom
`verify` exited 0 after the store had lost or damaged the newest object under `tags/`, or had lost `warehouse-id`. With the first lost,
a later restore also exited 0, the tags were gone, and the tagged versions expired. In the other cases the restore failed.

## Cause
`verify` walked only the objects that versions reference. A restore took an empty `tags/` for a warehouse without settings.

## Fix
`verify` compares both objects with the catalog, and says how to write them again. A restore warns if `tags/` is empty.

A restore cannot refuse that, because a warehouse of 0.1.0 without tags has no such object. Nor can it tell that the newest backup is lost while
an older one awaits cleanup. It then uses [a second copy](catalog-and-tags-lost-together.md).

## Failed attempts
None.

## Cost
Two GETs and two or three catalog reads for each `verify`.

## Tests
`SettingsVerificationTest` (four of five cases) and `CatalogRestoreCommandTest` failed without the fix. The reproduction holds.
