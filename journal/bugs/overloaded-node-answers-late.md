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

`CarrierMonitor` times a probe through that queue every 25 ms. Once the delay has exceeded 50 ms for half a second, with 64 threads waiting,
queries are refused before their body is read, without a lock or a forward. A replica's event loop refuses a page whose handler has not started
within 2 s, which needs no change of the protocol.

Commits are not refused this way. A node that gets more requests than it can refuse [still falls behind](flooded-node-refuses-late.md).

## Failed attempts

None.

## Cost

One more thread on each node, and a timer for each forwarded page.

## Tests

`CarrierMonitorTest`, and `ForwardingTest.refusesAPageThatNoReplicaAdmits`. The latter's replicas now withhold their threads; before, their
handlers started and stalled, which is how a long query looks too.

The reproduction ran once for each row, with its limit lowered to 5 s. The three nodes had idle cores; the generator shared a busy machine.

| Offered | Slowest short query | Benchmark's worst refusal p99 | Answers a second |
|---|--:|--:|--:|
| 4,000 a second, before | 7.3 s | 41 s | not comparable: many counted as failed |
| 4,000 a second, after | 0.4 s | 3.2 s | 650 to 980 |
| 8,000 a second, after | 2.1 s | 11 s | not comparable: many counted as failed |

The benchmark counts its own delay, and counts a query as failed without sending it once 4,000 are in flight. Its share of the last row's
delays and failures was not determined.
