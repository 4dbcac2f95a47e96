# A catalog member does not notice that a log of an earlier release has lost whole records

- Ids: history-3, operator-3
- Rank: 2
- Status: open
- Finder: the developer (a model) of [the fix for new logs](bug-catalog-log-loses-whole-records.md), from the code
- Known issue: If a catalog member of an earlier release has lost whole records of an older transaction log, and its first start with this release is a restart of all members, it can serve a catalog without those writes; upgrade the members one at a time, so that each copies the leader's history.

## Symptom

`HistoryFiles.loadHistory` accepts such a disk. The effects are those of [any gap](bug-catalog-serves-history-with-gap.md).

## Cause

Earlier releases did not record where an epoch ended. A log that ends between two records is also what ZooKeeper's own truncation leaves,
and an epoch without a log is what an election without writes leaves.

## Fix

No exact check of one such disk is possible. A jump in a znode's version would show most gaps. It was not built: a damaged member that has
once been the leader puts such a jump into the logs of all members, and none of them would start after the upgrade.

## Failed attempts

None.

## Cost

None.

## Tests

`HistoryFilesTest.refusesAHistoryOfAnEarlierReleaseWithoutTheLogOfOneEpoch` is expected to fail.
