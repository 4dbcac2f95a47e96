# One replayed page keeps a node unready, and makes it ignore SIGTERM

- Status: fixed
- Ids: liveness-4
- Rank: 2
- Found by: an independent tester (a model), testing liveness

## Symptom

A page of 120 statements, whose table had grown since it was sampled, kept a starting node unready for minutes. The node also outlived SIGTERM by 40 s.

## Cause

The replay's timeout applied to each statement, and its deadline and stop signal were tested only between pages. The standby ended only after the replay, and the node waited for the replay before it left the cluster.

## Fix

Each page that warms a node is cancelled after 15 s, or when the node stops. The standby ends at the readiness timeout. The node leaves the cluster before it waits for its warm-up.
A page is sampled by the CPU time of all its statements, and not by that of the last.

## Test

`StartupReplayTest.cancelsAReplayedPageWhoseStatementsEachMeetTheirTimeout`.

## Cost

Pages that use more than 100 ms of CPU time in total are no longer replayed.
