# Lost records in a log of an earlier release stay unnoticed without a majority to compare with

- Status: open
- Ids: history-3, operator-3, K5
- Rank: 2
- Finder: the developer (a model) of [the comparison of histories](old-catalog-log-loses-whole-records.md), from the code

## Symptom

A member of a release before `1439f83f` has lost whole records, and all members are upgraded together. The damaged history is accepted, with the effects of [any gap](catalog-serves-history-with-gap.md), in these cases:

- It is the only member, or no majority has the lost write.
- Its snapshot is newer than the others' ends, the lost write created a znode, and that znode's parent gained or lost a child in an epoch that another member lacks.

## Cause

A member's tree is known only from its newest snapshot on, so it cannot be replayed to the end of an earlier history. A single member has nothing to compare with.

## Fix

Mostly done for a newer snapshot. `MissingWrites` compares the most advanced tree with each other member's, after advancing that by the consecutive transactions of the first one's log.
A znode that has not changed since must be equal in both. The history counts as an empty disk if it lacks one write that a majority has.

No fix is possible for a single member. These histories leave the same bytes, because those releases stored the log's length nowhere:

1. The member logs the writes 1 to N + 1, and its disk loses the last record.
2. The member logs the writes 1 to N, and stops.

It must start in the second, and so starts in the first. Nodes then still [adopt the missing commits](../../docs/operations/catalog.md#restarts-and-lost-disks) from the store.

In the second case, the members B and C have the znode X. Member A has a later snapshot without X, and no log record that deletes it.

1. A has lost the record that created X. Its history must be discarded.
2. A and B acknowledged the delete of X in a later epoch. A then got a leader's snapshot in place of that record, C lags, and B is back on an old disk. The history of A has the only copy of the delete, and must be kept.

The parent's counters agree too, because each insert carries their values. Each history has one faulty disk, from which the catalog must recover by itself (R1, R2), so refusing to start is wrong in both.

## Failed attempts

A replay from an older snapshot was rejected for the same reason: a leader's snapshot leaves a harmless gap in the older logs.

## Cost

In that one restart, each member replays each history up to three more times. Not measured.

## Tests

`OldHistoryTest.replacesADamagedHistoryWhoseSnapshotIsNewerThanTheEndOfAnother` failed without the fix. `HistoryComparisonTest` covers a lost insert, update and delete, and intact histories.
Its `findsALostInsertWhoseParentChangedAfterAnElection` is expected to fail. The new comparison was not run on disks of a real earlier release.
