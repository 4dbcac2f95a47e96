# Fair shares

## Problem

The [scheduler](scheduler.md) isolated statements by cost, but not by tenant. Every queue was FIFO and every limit was shared, so one tenant's flood got the others refused. Five places did that:
`QueryQueue`, the scheduler's queues and its limit on started statements, DuckDB's permits, the memory budget, and the entry nodes' backoff from a replica.

## Design

A `TenantShare` holds a tenant's CPU time on one node. It is evicted after five idle minutes. A query that need not wait pays two map lookups and a `LongAdder`: the event loop resolves its tenant only if it must queue.

| Decision | Alternative, reasoned about but not built | Reason |
|---|---|---|
| Tenants take turns in each queue | The least recent use goes first | A new flood has no use yet, and would starve a steady tenant until it had caught up. |
| One overload detector per queue, with exemptions | One per tenant | 200 tenants that overload a node together would each stay below the threshold, and wait 400 ms. |
| Exempt: less than half of the heaviest tenant's load | A shorter queue than the others | A flood's queue is trimmed to 50 ms, so a dashboard's 40 panels would look like the flood. |
| A tenant may hold a multiple of what remains free | A fixed fraction per tenant | It needs no count of tenants, and several floods still leave room. |
| Unverified JWTs share one queue | Trust their claims for queueing | Anyone could fill a tenant's queue, or invent tenants. |
| DuckDB: a flood gets one permit per core | Only reserve permits | The kernel would give the other tenant's statement 1/19 of the core. |

A wrong guess: a tenant's predicted delay at first included the wait of the queue's head. Endless DuckDB statements report no CPU time, so their tenant did not look heavy, and its blocked head got the others refused.
`TenantUsageTest` found that. The first eight tenants can now always queue one query.

## Measurements

`bin/measure-tenants` runs a one-core query node with a separate ingest node. Eight tenants send 200 light queries a second, and 10 light ones that need DuckDB. Another floods, over HTTP.
Each value is one phase of 6 s, in ms. The machine had a load average of 40 to 200, and the DuckDB p99 is the worst of about 60 queries. Both rounds of a version ran in one JVM.

| Flood | Version | Others refused | Light p50 / p99 | DuckDB p50 / p99 | Flood's answers/s |
|---|---|--:|---|---|--:|
| None | Before | 0 | 0.6 / 3.5, 0.6 / 8.4 | 5 / 18, 5 / 16 | |
| | After | 0 | 0.8 / 5.3, 0.6 / 4.3 | 6 / 15, 4 / 8 | |
| 8,000 light/s | Before | 15%, 16% | 34 / 154, 14 / 160 | 69 / 217, 38 / 319 | 6,800, 6,800 |
| | After | 0 | 8.3 / 140, 2.8 / 88 | 46 / 189, 36 / 285 | 6,200, 7,600 |
| 500 heavy/s | Before | 4%, 3% | 3.3 / 25, 3.0 / 17 | Mostly refusals | 148, 164 |
| | After | 0 | 3.5 / 15, 2.9 / 14 | 29 / 337, 20 / 415 | 107, 150 |
| 100 DuckDB/s | Before | 3%, 2% | 16 / 126, 15 / 99 | 3,426 / 5,172, 4,786 / 5,357 | 27, 29 |
| | After | 0 | 0.8 / 8.5, 0.6 / 4.5 | 7 / 39, 5 / 15 | 24, 24 |

**The target of three times the idle p99 is met only beside the DuckDB flood.** In one later run at 12,000 light queries a second, on a core so contended that the idle p99 was 86 ms, 3 of 3,772 other queries were refused.

Two further changes were switched on and off in one JVM, in three alternating phases of 4 s each. That build had later changes to the serving path, and was slower beside the heavy flood.

| Change | Flood | Light p50 / p99 without | With | Verdict |
|---|---|---|---|---|
| The heaviest tenant has a window of queries in progress, sized by CPU use | 10,000 light/s | 31 / 91, 25 / 93, 42 / 116 | 24 / 104, 37 / 97, 50 / 118 | Removed; see the commit "Prototype a concurrency window for the heaviest tenant" |
| A tenant that uses half of the cores parks after each quantum | 500 heavy/s | 6.1 / 51, 6.7 / 34, 6.8 / 45 | 4.2 / 37, 3.8 / 24, 3.6 / 16 | Kept. The flood got 174 to 178 answers a second, against 143 to 194. |

## Remaining

- The others did wait in the JVM's run queue, and DuckDB's process starved beside the carriers. [Batches](query-batches.md) has the cause, and the later design and figures.
- Floods on the PostgreSQL port and through forwarding use the same queues, but their latency is not measured.
