# An interrupted `cluster up` or `catalog restore --dir` lost track of its processes

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom
After a signal ended `catalog restore --dir` while it spawned processes, its repetition failed with `port ... is in use`.
`cluster down` reported a stopped cluster, and left a catalog member running.

## Cause
The pids are written to `cluster.json` after the processes have been spawned, and nothing else looked for them.

## Fix
Before it starts or stops the cluster, `LocalCluster` searches the machine's processes for the identity arguments of those that seem stopped, and records their pids.

## Failed attempts
None.

## Cost
One scan of all processes for each such command. Not measured.

## Tests
`ClusterCommandTest.findsProcessesWhosePidsWereNotRecorded` failed without the fix.
