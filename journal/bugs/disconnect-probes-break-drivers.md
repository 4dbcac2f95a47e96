# Probes for a disconnect break lib/pq's COPY and undici's pipelines

- Status: fixed
- Ids: none; a regression of 2b9e3e48, in no release
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of outages

**Symptom.** If the node paused for 0.3 s, 13 of 16 COPYs of lib/pq failed with `driver: bad connection`. With pipelining, undici failed a query that had two commits of 100 KiB behind it.

**Cause.** To notice [a disconnect behind a long pipeline](long-pipeline-hides-disconnect.md), a node sent `ParameterStatus` or `100 Continue`, and it took pending COPY data for a pipeline.
lib/pq accepts no `ParameterStatus` during a COPY, and undici closes its socket on any status 100.

**Fix.** The probes are reverted.

**Failed attempts.** None. `102 Processing` and an exception for COPY were not tried: other drivers may reject those probes too, and they would still miss a started stream.

**Cost.** The older bug is open again.

**Tests.** `AbandonedRequestTest.answersLongPipelineWithoutInterimResponses` and `AbandonedSessionTest.answersLongPipelineWithoutParameterStatus`.
