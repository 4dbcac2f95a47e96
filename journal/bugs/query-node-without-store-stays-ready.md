# A query node that could not reach the store stayed ready

- Status: fixed
- Ids: the rest of deployment-2
- Rank: 3
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** A load balancer kept sending clients to it, unless it also had the maintenance duty.

**Cause.** Only [maintenance nodes](failed-compactor-keeps-dataset.md) ran `ImpairmentCheck`.

**Fix.** Query nodes run it too. A node fails `/ready` if at most half of the nodes of one of those two duties are impaired.

**Test.** `ClusterDutiesTest.failsReadinessOfTheOnlyQueryNodeThatCannotReachTheStore`.

**Cost.** One `HEAD` and one ping of the sequencer every 3 s on each query node that is not the only one. Not measured. Other nodes still forward the queries of its datasets to it.
