# A compactor that cannot reach the store keeps its datasets

- Status: fixed
- Ids: deployment-2
- Rank: 1
- Found by: an independent tester (a model), testing deployments

## Symptom

With its path to the store or the sequencer cut, a maintenance node stayed ready and kept its datasets. Their tables reached the backlog limit and refused writes, while a healthy node was idle.

## Cause

A compactor counted as available while it answered pings. Row expiry, scheduled backups and cleanup used the same assignment.

## Fix

- A maintenance node probes the store and the sequencer (`ImpairmentCheck`). After three failures it says so in its member entry. The view then leaves it out of all maintenance, unless every maintenance node reports that.
  It also fails `/ready`, unless most do: during an outage of the store, the few that have not noticed yet would get all clients.
- Probes miss other faults, such as a store that only refuses writes. So each table has a substitute, which takes it over for a minute if a backlog of 1,024 has not shrunk for 10 s (`TableOwnership`).
  Two compactors of a table are safe, because the sequencer refuses the later one.

## Tests

`ClusterDutiesTest.movesAllMaintenanceFromTheOnlyNodeThatCannotReachTheStore`, `CompactionSchedulerTest.takesOverOnlyTheTableWhoseLongBacklogDoesNotShrink`,
`CompactorAssignmentTest`, and the chaos fault `compactor-without-store`.

## Cost

Each maintenance node sends one `HEAD` every 3 s, if the cluster has another one. A substitute reads the table manifests of its changed datasets every 5 s, and can duplicate the work of an overloaded compactor. Not measured.
