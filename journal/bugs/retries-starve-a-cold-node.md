# Retries kept a cold node from warming up

**Symptom.** On twelve one-core machines, the full load of the busiest dataset at once got no answer for 180 s. Two query nodes that share one core reproduce it with `telemetry --scale 0.04` at 140 queries/s, 6 million rows of history and 40 s preloaded.

**Cause.** Each node had to fetch and decode about 500 MB before its queries became cheap. Meanwhile every refused client retried each second, for 30 s, and refusals took about half of the node's CPU time, at over 1,000 a second.
They ran in slow code, because C2 at nice 10 got 1% of the core.

**Fix.** While a node refuses over ten queries for each that it starts, `Retry-After` is 4 to 9 s. C2 runs at nice 3. One node's counts, interpolated to 70 s after the load began; one run per row, without the ahead-of-time cache:

| State | Statements finished | Refusals |
|---|--:|--:|
| Before | About 120 | 53,000 |
| A limit on started queries, which falls while most of them stall | About 100 | 70,000 |
| That, and C2 at nice 0 | About 130 | 62,000 |
| Also the longer delay | About 450 | 18,000 |
| **The delay and nice 3, without the limit** | About 550 | 20,000 |

*Wrong guess:* that fewer started queries would finish. They wait for the same files, so a limit changes only how many wait, and the first 64 start before it can react. It was removed.

**This shortens the outage, and does not remove it:** most queries of those 70 s still failed. The PostgreSQL port has no such delay. `RetryDelayTest` covers the rule.
