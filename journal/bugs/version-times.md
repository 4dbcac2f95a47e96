# A store stall or one wrong clock gives versions wrong times

- Ids: history-4, history-7, N28
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the commit protocol under faults

## Symptom

After a store stall of 4 s, or with one slow clock among four, a `timestamp` read included later commits, or got `VERSION_NOT_FOUND`
for a past time. A fast sequencer that had heard no node for 5 minutes used its own clock.

## Cause

A resent request carried its old clock reading, which counted as current. The sequencer heard only nodes that commit, so the lower
median was often the minimum of two. Other nodes got its raw clock.

## Fix

- A request states its wall time at an instant of the sequencer's monotonic clock, which the sender learns from a response with a round
  trip below 0.5 s. No delay or resend changes what that means.
- Every node reports, whether it commits or not, and responses carry the median.
- A tie goes to the clock that continues the last agreed time. A standby inherits that time, so it also holds after a failover.
- A node asks the sequencer before it calls a timestamp future, and answers `UNAVAILABLE` while a tie has no winner.

The store decides between [two clocks that never agreed](two-clocks-disagree.md).

## Failed attempts

None.

## Cost

Two small requests to the sequencer for each node every 10 s, and for each standby every second. New optional fields in the messages;
readings of the previous release's nodes are ignored. Speed was not measured.

## Tests

Nine of the twelve cases of `VersionTimeTest` failed without the fix. `ClusterClockTest` covers late messages. Both reproductions hold.
