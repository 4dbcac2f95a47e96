# Of two clocks that never agreed, the slower one labels versions

- Ids: history-4
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the commit protocol under faults
- Known issue: In a cluster of two nodes, a clock that has been more than 1 s slow since its node started backdates versions, so `timestamp` reads can include later commits.

## Symptom

With two nodes, of which one has had a slow clock since it started, versions get that clock's time, so a `timestamp` read includes later commits.

## Cause

Two clocks have no majority, and no earlier agreement shows which one has changed. The sequencer takes the lower, because a time in
the future would stay in every later version.

## Fix

A third clock, such as the time of a catalog member or the `Date` header of the store. Neither interface exposes one.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`ClusterClockTest.isNotSetBackByOnlyPeerThatWasSlowFromItsStart` is expected to fail.
