# A small node's memory, and its collector

## Problem

On a machine with 4 GiB, the heap had 1 GiB, a statement 85 MiB and resident tables 512 MiB. DuckDB's limit and slack reserved 2,304 MiB, of which an ordinary node uses 91: its planner.
A shard of the main job needs about 900 MB of resident rows.

## Decision

`MachineMemory` divides the machine once. The [limits](../docs/reference/limits.md#memory) have the sizes.

| Option | Verdict |
|---|---|
| A smaller default `query-memory` | Not built. It needs to be 256 MiB to free 1.5 GiB, and statements that succeed today would fail. |
| DuckDB reserves its limit when a statement starts | Not built. `SELECT [1]` would evict a gigabyte of rows. |
| **Resident tables follow DuckDB's resident size** | Chosen. The supervisor already reads it every 100 ms. The tables leave 192 MiB of headroom, keep clear of the peak of the last minute, and `malloc` is trimmed after such an eviction. |
| Decoded columns of history outside the heap | Not built. The larger heap gives them 384 MiB instead of 256, and the kernel caches the disk cache in what resident tables leave. |

If DuckDB's query and write limits do not both fit beside the heap, their sum is cut to what does, so the parts never add up to more than the machine.
That bound holds between two checks only while DuckDB grows by less than the headroom. **It was not tested in a container with a real limit.** The heap's own budget is [no hard bound](bugs/memory-budget-is-no-hard-bound.md) either.

## The collector of large nodes

`telemetry` at 1x on 32 quiet cores, with two nodes of 16 GiB, compact headers and a ramp of 20 s. One run each; the host withheld 2 to 3 cores in the last two, and more in the first. Pairs are p50 / p99 in ms.

| Collector | Its cores | Pauses: median; share of the time | Queries in the first 10 s at the full rate |
|---|--:|--:|--:|
| **ZGC** | 3.0 | | 6 / 192 |
| G1, with a goal of 20 ms | 3.4 | 31; 16% | 65 / 596 |
| G1, with a goal of 10 ms and a young generation from 2% | 3.8 | 20; 23% | 80 / 894 |

All three saturated the machine afterwards. *Wrong guess:* that G1 would take a third of ZGC's time, [as it does on `fleet`](heap-growth.md). Here it copies for 30 ms in every 200, because much of what the nodes allocate outlives a young collection:
decoded files, request bodies and the buffers of seal steps. No collector makes that cheap, so large nodes keep ZGC.

## The collector of one-core nodes

Two query nodes with one core each, `telemetry --scale 0.03` at 120 queries/s, on a machine with a load average of 60. CPU seconds of one node in 115 s; one run per row.

| Collector | Its threads | Prefaulting | Statements and following |
|---|--:|--:|--:|
| ZGC | 2.9 | 4.2 | 40.0 |
| **G1**, three runs | 1.5 to 2.6 | 1.5 to 1.6 | 27.9 to 37.9 |

The latencies differed more between equal runs than between the collectors. G1 was chosen for those CPU times, and because ZGC cannot use the [ahead-of-time cache](cold-start.md).
On [separate machines](one-core-machines.md#third-run-the-collector), before resident tables, ZGC had the better steady p99: 25 ms against 41. That comparison was not repeated.

Compact headers were not measured apart from this noise. They are on for every command, since one cache serves them all.
