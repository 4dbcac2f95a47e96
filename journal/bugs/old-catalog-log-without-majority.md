# Lost records in a log of an earlier release stay unnoticed without a majority to compare with

- Status: open
- Ids: history-3, operator-3, K5
- Rank: 2
- Finder: the developer (a model) of [the comparison of histories](old-catalog-log-loses-whole-records.md), from the code
- Known issue: If a catalog member of an earlier release has lost whole records of an older transaction log, and you upgrade by a restart of all members, it can serve a catalog without those writes when it is the only member or some member took a snapshot after another had stopped; upgrade the members one at a time, so that each copies the leader's history.

## Symptom

The damaged history is accepted. The effects are those of [any gap](catalog-serves-history-with-gap.md).

## Cause

A member's tree is known only from its newest snapshot on. If that is newer than the end of another history, the member takes no part in the
comparison, and of three members the other two cannot outvote each other. A single member has nothing to compare with.

## Fix

A replay from an older snapshot would cover part of it. It was not built: a member that has received a leader's snapshot keeps older logs with
a harmless gap, so an intact history could be discarded, although it has the only copy of a write if another disk is old.

## Failed attempts

None.

## Cost

None.

## Tests

`OldHistoryTest.replacesADamagedHistoryWhoseSnapshotIsNewerThanTheEndOfAnother` is expected to fail.
