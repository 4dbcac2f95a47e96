# A sequencer that starts alone with a fast clock dates later versions ahead

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the commit protocol under faults

## Symptom

Three nodes restarted, 6 s apart. The first one's clock was an hour ahead for about 20 s. Afterwards, with all clocks right, a `timestamp`
of the present selected 79 of 728 rows, and would have kept selecting those for an hour.

## Cause

Until another node reported, the sequencer had only its own clock, and version times never decrease.
[The earlier fix](first-version-dated-ahead.md) covered only version 0.

## Fix

While no node reports, the time is the median of the sequencer's clock, the store's and the catalog leader's. The result of each catalog update
has the leader's time. The store alone cannot decide: a slow store would backdate every version of a cluster of one node.

## Failed attempts

None.

## Cost

No request. If the store and the catalog share a wrong clock, they outvote a lone node. A store that sends no `Date`, or a store or catalog
that has never answered within 1 s, leaves the sequencer with its own clock.

## Tests

`ClusterClockTest.followsStoreAndCatalogTogetherWhileNoNodeReports` and `ZooKeeperCatalogTest.learnsLeaderTimeFromUpdate`.
On real processes, the restart gave the wrong answer in 2 of 2 runs without the fix, and the right one with it.
