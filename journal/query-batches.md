# Batches of queries on a saturated core

## Problem

At five times its capacity, a one-core node answered a third of that capacity, and refused after 3.5 s. Beside one tenant's flood of light queries, the others had a median of 29 to 36 ms,
although they passed the flood in every queue. [Earlier work](fair-shares.md) had guessed that they waited in their sockets.

They waited in the JVM. `ForkJoinPool` runs all of a carrier's own tasks before it looks at those that other threads have submitted. Each starting query started the next, on its carrier,
so no carrier ran out of its own tasks while anything was queued. A query that the witness thread had woken therefore waited until the whole queue had drained.

## Design

| Decision | Reason |
|---|---|
| Only an HTTP event loop starts queued queries, after a round of reads | Their threads enter the same queues as woken ones. The loop gets the core between any two batches, which replaces the count of unsent responses. |
| A query holds one of 16 permits until it ends, parks or has run for 10 ms | A permit that ended when its thread began bounded nothing: the thread yields at once, for its version check. |
| A query takes any version check of its datasets that began after its last byte arrived | It could have made that check itself, so it stays linearizable. A queue of 50 ms needs one check per dataset and 50 ms. |
| The loop writes a refusal while it reads the request, with a cached body | The deferred write found the connection in no CPU cache, and its objects made work for G1's refinement. |
