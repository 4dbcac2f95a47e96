# A starved node fills its heap with started queries

- Status: open
- Ids: liveness-9, K28
- Rank: 2
- Found by: the developers, and an independent tester (a model), testing liveness

## Symptom

A query node with a fifth of a core had 662 running queries and 862 MiB of live heap, and answered nothing for 15 s or more.

## Cause

A query that parks for a fetch loses its run permit, so another starts. Nothing counted the parked ones, whose fetches and decoding filled the carriers and the heap.

## Fix

`QueryQueue` counts each query from its permit to its end. While all carriers are mounted, it starts none beyond two for each permit, or one for each 16 MiB of heap if that is less.
Tenants other than the heaviest get twice that. With an idle carrier there is no bound, so queries that wait for a slow store or client block nobody.

That bound alone did not make the tester's scenario pass: in six of six runs, one to three probes of the starved node had no response in 15 s.

| Cause | Evidence |
|---|---|
| The kernel divides a core among threads, so the event loop and the collector each get one part in about 70, beside 48 busy loops and the node's own carriers. | In three runs, the loop ran for 0.3 to 0.6 s of a minute, and waited for the core for 24 to 44 s. |
| ZGC then frees less than the carriers allocate, and every thread that allocates stalls, the loop included. | Young collections took up to 16 s. The loop's longest stall was 6 to 14 s in each of the four runs with ZGC. |
| Following commits decodes the files of each changed table on its own thread. | With one or two queries running, about 13 carriers were runnable. |
| Requests wait [unread in their sockets](flooded-node-refuses-late.md#what-remains), where no timeout applies. Clients open more connections meanwhile. | In one run, 25 sockets became 1,493, and up to 1,182 had unread input. The loop's 33 profile samples were mostly system calls. |

`StarvationLimit` addresses these causes. The process is starved if it gets less than a sixteenth of a core for each mounted carrier, and less than half a core in all, for 1 s. Then:

- Once the node [refuses a query anyway](starvation-limit-refuses-ordinary-queries.md), the limit on started queries falls to a quarter every 500 ms, down to one, whether or not a carrier is idle.
  It doubles in each 500 ms without starvation, or with at most three refusals for each start. A query counts for at most 2 s.
- Until 6 s after the starvation, the node prepares no files ahead of queries, and new connections get [spare event loops](flooded-node-refuses-late.md).

The scenario then held: every probe of the starved node got a response, and the first probe on a whole core succeeded.

## What remains

A collection that starts late still lets the heap fill once. In that run, it stalled the event loops for 10 s, so one refusal took about 12 s.
That run's limit did not wait for a refusal. With that wait, 216 queries ran before the limit applied, and a collection left 938 MiB.

Without starvation, the bound of 16 MiB for each query still lapses while a carrier is idle. A bound that ignores idle carriers would let a few slow clients block all queries.

## Failed attempts

G1 instead of ZGC, in one of those runs: the heap did not fill, but pauses of about 1.2 s took half of the time, and two of three probes had no response. So a bound on the heap alone is no fix.

The limit without the pause of following, in one run beside other load: background decoding kept the process starved, so the node refused all queries even after the busy loops had ended.

Not tried: a higher priority for the loop and the collector needs a privilege, and a lower one for the other threads [starves the node](nodes-lower-their-own-priority.md).

## Cost

A saturated node with many long queries or open streams refuses new queries sooner. Throughput was not measured.
A starved node answers few queries, and its full limit returns within 6 s. A cancelled query's fetches still stay queued.

## Tests

`QueryQueueTest.boundsParkedQueriesOnlyWhileCarriersAreBusy`, `boundsStartedQueriesByHeapWhateverThePermitCount`, `startsFewQueriesWhileStarvedThoughACarrierIsIdle`, `limitsAStarvedNodeThatRefusesQueries` and `limitsNothingOnABusyIdlePausedOrBlockedNode`.

Expected to fail: `QueryQueueTest.boundsStartedQueriesByHeapWhileACarrierIsIdle` shows the lapse of the bound, and `RefusalBacklogTest` the wait in the sockets.
No small test shows the collector's stalls, which depend on the kernel's scheduling.
