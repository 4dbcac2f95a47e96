# A starved node fills its heap with started queries

- Status: fixed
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

## Failed attempts

None.

## Cost

A saturated node with many long queries or open streams refuses new queries sooner. Throughput was not measured. With the bound, the tester's starved node [can still answer late](flooded-node-refuses-late.md#what-remains).
A cancelled query's fetches still stay queued.

## Tests

`QueryQueueTest.boundsParkedQueriesOnlyWhileCarriersAreBusy` and `boundsStartedQueriesByHeapWhateverThePermitCount`.
