# A catalog member does not notice that an older log has lost whole records

- Ids: history-3, operator-3
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the fixes of the catalog
- Known issue: If a catalog member's disk has no intact snapshot from after its last restart, as before its first start with this release, and an earlier transaction log is deleted, zeroed at its end or cut exactly between two records, the member can serve a catalog without those writes after a restart of all members.

## Symptom

`HistoryFiles.loadHistory` accepts a disk that lacks the log of one epoch. The effects are those of [any gap](bug-catalog-serves-history-with-gap.md).
A disk of this release needs two faults for it: the loss of the records, and that of every later snapshot.

## Cause

The first zxid of an epoch does not say where the previous one ended. A log that ends between two records is also what ZooKeeper's own
truncation leaves, and an epoch without a log is what an election without writes leaves.

## Fix

The disk must record the last zxid before each new log, and the archive that members exchange must carry that record. It would not help
a disk of an earlier release. ZooKeeper's tree digest would show the gap, but is disabled because it reports false mismatches.

## Failed attempts

None.

## Cost

None yet.

## Tests

`HistoryFilesTest.refusesAHistoryWithoutTheLogOfOneEpoch` is expected to fail.
