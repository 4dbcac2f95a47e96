# Nodes far past their capacity answered or refused only after many seconds

- Ids: overload-2, N14
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing overload

## Symptom

At several times their capacity, one-core query nodes left requests without a response for up to 30 s.

## Cause

Requests waited in the queue of the virtual thread scheduler, which admission could not see. A refusal came only after parsing and often after
forwarding. The entry node waited without a deadline for a replica that answered pings.

## Fix

An [event loop](../event-loop.md) reads each request, and `QueryQueue` holds or refuses it before it has a thread.

## Failed attempts

`CarrierMonitor` timed a probe through the scheduler's queue, and refused queries while that took over 50 ms. The refusal still ran on the connection's virtual
thread, which waited in the queue that it was meant to shorten. Three one-core nodes that were offered 8,000 queries a second refused with a median of 3 s and a p99 of 6 s.

## Tests

`QueryQueueTest`, `CarrierBacklogTest` and `ForwardingTest.refusesAPageThatNoReplicaAdmits`. The latter's replicas now withhold their threads; before, their
handlers started and stalled, which is how a long query looks too.

"After" in the table is `CarrierMonitor`. The reproduction ran once for each row, with its limit lowered to 5 s. The three nodes had idle cores; the generator shared a busy machine.

| Offered | Slowest short query | Benchmark's worst refusal p99 | Answers a second |
|---|--:|--:|--:|
| 4,000 a second, before | 7.3 s | 41 s | not comparable: many counted as failed |
| 4,000 a second, after | 0.4 s | 3.2 s | 650 to 980 |
| 8,000 a second, after | 2.1 s | 11 s | not comparable: many counted as failed |

The benchmark counts its own delay, and counts a query as failed without sending it once 4,000 are in flight. Its share of the last row's
delays and failures was not determined.
