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
