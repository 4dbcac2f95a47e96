# The query tail with frozen nodes

## Problem

With 30 of 300 nodes frozen, the query p99 was 1,582 ms. Reading the code gave four causes:

1. A link could be pinged once per 4 ms times the node count, and silence did not count until the next ping was allowed: up to 4 s at 1,000 nodes.
2. A hedge ran only where the same literals had succeeded ([why](bugs/fatal-literal-repeated.md)). Dashboards rarely repeat them, so each entry
   node waited 300 ms for each frozen replica that it met.
3. A page failed after two silent replicas, even if a third one or a substitute was alive.
4. One in a hundred datasets with two replicas had lost both.

## Options

| Cause | Rejected | Chosen |
|---|---|---|
| 1 | No limit on pings: all nodes may wait for one slow peer. Shared suspicions: a report and a new view take seconds, and one cut-off node would accuse all others. | A request that begins a silence may be followed by one ping at once. Further pings keep the limit. |
| 2 | Unconditional hedges, with which one statement could kill several nodes. An acknowledgement of every request, which adds a packet to each forward. | The first ping follows the request within 10 ms. A node that has answered nothing 30 ms after the request was frozen before the statement could exhaust it, so that call counts as no execution. |
| 3 | | Three attempts, of which two may be executions. Silent hedges draw on the shared budget when their own is empty. |
| 4 | A quicker substitute, which is cold. Three replicas in every cluster, where small ones would follow half as many commits more for a rare double fault. | Three replicas from 20 query nodes on |

The inference in row 2 is wrong if a fatal statement arrives during an unrelated pause of 30 ms. Before, that took a pause of 300 ms.

## Measurement

One process with the real dispatch and RPC code: 12 entry nodes at 7 queries a second each, 600 equally busy datasets, and 300 mock replicas behind
proxies. A mock answers in 5 ms, and refuses a hedge that may be fatal. All literals are new. The figures cover the 10 s after 30 proxies froze, for three seeds.
The builds ran one after the other, and the changes were not measured apart.

| Build | p95, ms | p99 | Maximum | Failures of 840 |
|---|--:|--:|--:|--:|
| Before | 309, 308, 330 | 331, 332, 331 | 1,013 | 8, 9, 6 |
| After | 39, 39, 39 | 44, 49, 48 | 79 | 0 |

The p95 is cause 2, and the failures and the maximum are causes 3 and 4. Without frozen proxies, both builds had a p99 of 7 to 20 ms.

## Remaining

- Neither this nor the third replica's cost was measured on separate machines.
- Below 20 query nodes, a dataset whose two replicas are frozen waits 1 s for a cold substitute.
