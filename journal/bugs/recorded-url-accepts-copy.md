# Nodes started on a copy or an older disk behind a recorded URL

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), reading the manual's caveats

## Symptom

While all nodes were stopped, a bundled store's URL came to serve a copy of its objects. The nodes started and committed into the copy, so the original lacked those commits.

## Cause

The catalog recorded only URLs. A store's write position was known only to running processes.

## Fix

Each root swap records the position, and nodes check it at their start; see [store identity](../store-identity.md). Other vendors' stores report none.

## Failed attempts

None.

## Cost

A bundled store that is rebuilt from a copy of its objects at the same URL needs `catalog set-store-endpoints`.

## Tests

`StoreMoveTest.startsOnCopyAtRecordedUrlOnlyAfterConfirmation` and `UnmountedDiskTest.tellsReplicatedStoresApartOnEveryMember`.
