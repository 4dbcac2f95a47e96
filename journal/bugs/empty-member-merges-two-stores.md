# An empty store member merged a foreign disk with a disk without an id

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the store's identity

## Symptom

A store of a release without ids was upgraded with one foreign and one empty directory. After the foreign one had been emptied, as the
error demands, the store answered with the foreign store's objects.

## Cause

Disks without an id are compared by content, but only with the local disk. The empty member copied both peers, and then shared versions with each.

## Fix

Before it copies, a replica also compares the contents of its two peers with each other, unless both have an id.

## Failed attempts

None.

## Cost

One more page of each peer's index at the start of a member, until all have an id. Not measured.

## Tests

`ForeignDiskTest.isNotMergedByEmptyMemberWithDiskWithoutId`, which fails without the fix: there, the store never becomes ready again.
With real processes, the object was replaced in two of two runs before the fix, and is kept after it.
