# Commits have stalled under load without a known cause

- Status: open
- Ids: K34
- Rank: 2
- Found by: the developers, in benchmarks

## Symptom

| Stall | Run |
|---|---|
| Single commits of 85 to 94 s, without a refusal | [`telemetry` at its full rate](../volume-collapse.md#final-runs), on 32 saturated cores |
| One commit of 171 s | [Overload](../overload.md) |
| About 35 s of timeouts of the catalog and the witnesses | [The commit pipeline](../commit-pipeline.md) |
| Four commits of 7 s on one node | [One-core machines](../one-core-machines.md) |
| A commit p99 of 12 s in the warm-up of 100 nodes | [Node count](../node-count.md) |
| 42% fewer answers in each JVM's second flood | [Query batches](../query-batches.md) |

## Cause

Unknown. The first occurred in all three runs of its load; the others have not been reproduced. Two known mechanisms can stall a commit without a log line:
[once started, it waits for a carrier without a timeout](cold-cluster-starves-pages.md), and [a class initializer pauses a process](class-initializer-pins-all-carriers.md). No evidence ties either to these runs.

## Fix

None.

## Tests

Without a trigger, no small test can show these runs. The first mechanism has passing tests for HTTP in `CarrierBacklogTest`, and an expected failure for the PostgreSQL port in `SessionBacklogTest`.
