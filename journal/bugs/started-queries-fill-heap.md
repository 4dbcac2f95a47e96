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

## What remains

The bound did not make the tester's scenario pass. In five of five runs at `5b7928fd`, one to three probes of the starved node had no response in 15 s. The machine had a load average of up to 145
on 32 cores, and the runs were instrumented. The node got 15 to 20% of its core. Of three earlier runs, two failed. No node exited, and each answered all probes once the load ended.

| Cause | Evidence |
|---|---|
| The kernel divides a core among threads, so the event loop and the collector each get one part in about 70, beside 48 busy loops and the node's own carriers. | In three runs, the loop ran for 0.3 to 0.6 s of a minute, and waited for the core for 24 to 44 s. |
| ZGC then frees less than the carriers allocate, and every thread that allocates stalls, the loop included. | Young collections took up to 16 s. The loop's longest stall was 6 to 14 s in each of the four runs with ZGC. |
| Requests wait [unread in their sockets](flooded-node-refuses-late.md#what-remains), where no timeout applies. Clients open more connections meanwhile. | In one run, 25 sockets became 1,493, and up to 1,182 had unread input. The loop's 33 profile samples were mostly system calls. |

The bound also lapses whenever one carrier is idle. It was 64, and up to 191 queries ran. One run still refused queries after a minute on a whole core, with 158 running and a full heap.
Whether those queries filled it was not examined. Two runs that had recovered held 265 and 300 MiB of live objects.

## Failed attempts

G1 instead of ZGC, in one of those runs: the heap did not fill, but pauses of about 1.2 s took half of the time, and two of three probes had no response. So a bound on the heap alone is no fix.

Not tried: a higher priority for the loop and the collector needs a privilege, and a lower one for the other threads [starves the node](nodes-lower-their-own-priority.md).
A bound that ignores idle carriers would let a few slow clients block all queries.

## Cost

A saturated node with many long queries or open streams refuses new queries sooner. Throughput was not measured.
A cancelled query's fetches still stay queued.

## Tests

`QueryQueueTest.boundsParkedQueriesOnlyWhileCarriersAreBusy` and `boundsStartedQueriesByHeapWhateverThePermitCount`.

Expected to fail: `QueryQueueTest.boundsStartedQueriesByHeapWhileACarrierIsIdle` shows the lapse of the bound, and `RefusalBacklogTest` the wait in the sockets.
No small test shows the collector's stalls, which depend on the kernel's scheduling.
