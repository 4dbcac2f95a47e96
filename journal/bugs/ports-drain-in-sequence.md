# A drain takes 40 s if both client ports have a long statement

- Status: fixed
- Ids: deployment-6
- Rank: 3
- Found by: an independent tester (a model), testing deployments

## Symptom

After SIGTERM, such a node stayed in the cluster for 20 s and exited after 41 s. A supervisor with the documented 30 s killed it before it handed the sequencer role over.

## Cause

The PostgreSQL port drained for its own 20 s before the node began to stop.

## Fix

The node leaves the cluster first, and then drains both ports at once. A sequencer also publishes a last view without itself, because its successor starts only after the drain.

## Tests

`ClusterDrainTest.leavesTheClusterWhileAPostgresStatementIsStillRunning` and `MembershipTest.removesALeavingCoordinatorBeforeAnotherNodeTakesItsRole`.

## Cost

None.
