# Fragments: one aggregation on many nodes

## Problem

A statement ran on one node. On one core, daily totals of 54 million rows took 19 s cold and 4 to 6 s warm, while the other query nodes were idle, and each node's cache had to hold the whole range.

## Decision

| Question | Choice | Rejected, and not built |
|---|---|---|
| Partial states | A rewrite of the plan (`SplitAggregate`), with the measures of materialized views. The inputs of a `DISTINCT` call become further keys. | Exporting the state of 13 accumulators. It would add variances and quantiles, at a second encoding for each. |
| What a worker gets | The SQL, which it plans itself, and a fingerprint of the plan, its values, the manifests and the row filters. It refuses a mismatch, and the coordinator runs that part. | A serialized plan: a codec for every node and expression. Without the fingerprint, a policy that changes during a statement would reach only some parts. |
| Dividing rows | Lists of file ids that the coordinator makes, so each file is in exactly one part. Every worker applies all deletes. | A hash that each worker evaluates, which cannot balance few files. |
| Owners | Rendezvous over a power of two of the table's top nodes, with at most 1.25 times the average rows | All nodes: a part for each file |
| When | At the first read, from row counts that need no I/O. Resident rows, views and small scans never get there. | After a statement has proved slow: it would discard its fetches. |
| Transport | A forwarded page with one more field, so it has the queues, quotas and cancellation of a page | An RPC of its own |

Results merge in the order of the parts, so a repeated or hedged part changes no floating-point sum. No group leaves the operator before all parts have arrived.
If the groups are too many, the operator that one node would have used is still there, and the plan is not divided for five minutes.

## What the first version left out

- **Tables in which a policy hides rows.** The first version divided them, counting only files whose rows were all visible. But the order of the groups then shows how files are laid out, and a tenant's plans must use no statistics.
  A sound version would decide by the count of visible rows, sort the groups, and allow only exact aggregates. That count is a second pass for every small tenant of a large table, so it needs a cheaper bound first.
  **So a large tenant with a JWT still runs on one node.** A tenant's join of a shared table with its own rows is divided.
- **Top-N of rows.** One node already reads only the segments with the best bounds.
- Quantiles, variances, a large inner side of a semi join, parts smaller than a file, and cached partial results.

## Measurements

16 million rows in 32 files, four nodes with one query thread each, all pinned to the same two cores of a machine with a load average of about 100. So elapsed times say little; one run each, medians of five warm statements.
The processes' CPU times include compilation. Both settings returned equal rows.

| Statement | One node: elapsed; CPU, ms | Four nodes: elapsed; CPU of the busiest; of all |
|---|--:|--:|
| Daily totals | 519; 770 | 164; 90; 300 |
| Join, by owner | 139; 140 | 212; 140; 370 |
| Top 20 vehicles | 100; 130 | 137; 70; 220 |
| Distinct drivers | 591; 510 | 85; 50; 150 |

The two cheap statements lost here, as four nodes had two cores. The cold runs were void: after `/v1/cache/clear`, the single node answered some in 100 ms, so it had not fetched. The gain on separate cores, and cold, is **not measured**.
The threshold of a million rows for each thread and the hedge delay are estimates.

## Tests

| Test | Result |
|---|---|
| `ExecutorDifferentialTest`, with one row for each fragment | No difference in 405 shapes |
| `bin/test-differential` on three nodes with `fragment-rows=1` | 46 histories and 1,141 fragments, no difference |
| `lockstep chaos` with `fragment-rows=2`, two runs of 75 s with kills and pauses, one also with a partition and a drain | No violation. In the other, one node sent at least 1,026 fragments, of which 194 failed and 101 were hedged. |

A first chaos run did not finish, because the machine ran out of memory. The default `chaos` and the cluster differential test in CI have too few rows for fragments.

## Shards, tenants and slices

The first version never ran for the main job: each of its queries has a row policy, a view or resident rows.

| Question | Choice | Rejected |
|---|---|---|
| A statement without the shard key | A fragment is a filter on the key, and its shard reads as for any statement. The filters are disjoint and cover all keys and NULL, so a stale map of shards costs only time. | Sending a shard's index or floor: a split or an eviction during the statement could then lose or repeat rows. |
| Shards or owners of files? | One of them for the whole scan. Shards get a view that groups by their key, a small table, and a scan with little sealed data later than 15 minutes after its lower time limit. | Cutting one scan at a time. Every recent file has late rows, so the owners would read those files anyway. The wall clock, which backfills do not follow. |
| A tenant's rows | Only row groups without a hidden row count toward the threshold. A tenant's groups are always sorted, on one node too, so no order shows whether fragments ran. | Counting the visible rows first, a second pass for every small tenant. Interpolating between a file's bounds, which uses hidden rows. |
| Parts of a file | Runs of row groups, two for each million rows, by the position of their first row. The scan's queue drops the others. | A copy of the entry with fewer segments: deletes compare entries by identity. |
| Reuse | A slice's groups are cached under the bound expressions, the file with its deletion vector, and those conjuncts that its bounds do not prove. So a window may move. A node merges its slices' groups before it answers. | Aggregating each slice alone at its first use, which would fetch one file after another. |
| A shard refuses | Its other owner, and then the client gets the refusal. | The coordinator's files, which is the most expensive way to answer, at the worst time |

A tenant's first rows and semi joins are not divided, because ties and the order of a join would follow the files. Sums of doubles are: their last digits already vary with threads and views.

Two costs showed only when shards and many datasets met. A worker knew the roots at which its own dataset had changed, but not the coordinator's, and would have read the root manifest for each fragment; the request now carries the dataset's reference.
And every lookup on a sharded table listed its files before it found that one shard has all rows. Both were found by reading the code, and their gains were not measured.

### Measurements on separate cores

The [manual](../docs/reference/benchmarks.md#fragments) has the run on 24 nodes. One core took 8 to 20 s cold and 0.6 to 5.6 s warm for similar statements on other data; that baseline was not repeated.
The steps were measured with `bin/measure-fragments --nodes 4 --rows 9000000`, which gives each node the same 2.25 million rows, on a busy machine. Times are ms, from one run each.

| Change | Before | After |
|---|--:|--:|
| Reusing slices' groups: daily totals, the last run that computes them against the median of the later ones | 66 | 13 |
| Integer columns without a tag for each value, a worker merging its slices, and twice the size of a cached result: top 20 vehicles, warm | 87 | 62 |
| Metadata from the coordinator: what five commits add to the warm median of the four statements | 15 to 78 | 10 to 20, on the quiet machine with 24 nodes |

The last row compares two machines, so it shows only that the cost is now below one request to the store. A worker follows no commits, so each level of a changed table cost it such a request.
It now asks the coordinator, which has just read the same nodes, and verifies them by their references.

- **Thresholds.** A node takes about 10 to 40 ms for each million rows warm, and 150 to 300 cold. So the threshold of a million stays; no other value was tried.
- **Hedges** are unchanged and still unmeasured: no run had a slow worker. Impaired nodes get no fragments.
- **Shards.** On three one-core nodes at 72,000 rows and 100 queries a second, with four shards, `last_minutes` took 38 / 114 and `last_days` 26 / 107.
- **What the warm join pays for** was not profiled. It cannot reuse results, since the other table may change.
- Not built: passing a shard's key range to the other table of a join on that key, so such a join of two large tables stays on one node.
