# A catalog member does not notice that an older log has lost whole records

- Ids: history-3, operator-3
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the catalog

## Symptom

`HistoryFiles.loadHistory` accepts a disk that lacks the log of one epoch. The effects are those of [any gap](catalog-serves-history-with-gap.md).
A disk of this release needs two faults for it: the loss of the records, and that of every later snapshot.

## Cause

The first zxid of an epoch does not say where the previous one ended. A log that ends between two records is also what ZooKeeper's own
truncation leaves, and an epoch without a log is what an election without writes leaves.

## Fix

Before a member logs the first transaction of an epoch, it writes the zxid that its disk ended with to `epochLink.ZXID` (`EpochLinks`).
A replay that enters the epoch from an earlier zxid has a gap, so the disk counts as corrupt. The archive that members exchange includes these
files. [Logs of earlier releases](old-catalog-log-loses-whole-records.md) have none.

## Failed attempts

None.

## Cost

One small synced file for each election; not measured. A member of the previous release refuses an archive with these files, so it cannot
copy from an upgraded member in a full restart.

## Tests

`HistoryFilesTest.refusesAHistoryWithoutTheLogOfOneEpoch`, `refusesALogThatIsCutOrZeroedBetweenTwoRecords` and `detectsAGapInACopyFromAnotherMember`
failed without the fix. `linksAnEpochToWhatALeaderHasLeftOfTheLog` checks that an intact disk still loads. The chaos fault `catalog-damaged-log` covers real members.
On the servers of commit `989b95bc`, one run of that fault and one of `catalog-disk-full` each found a lost write.
