# Sending store requests to a member that has the object

## Problem

With twelve members, the bundled store [sent 2.8 GB/s to serve 0.8](real-rate-machines.md). A client chose the endpoint with the fewest requests in flight, so three of four requests entered at a member without the object.

## Options

| Option | Verdict |
|---|---|
| Redirects | A round trip more, and a PUT's body is sent twice. Not built. |
| Clients fetch the placement | They must match its URLs to their endpoints, which a proxy defeats. Not built. |
| **Each response lists its member's shards** | No extra request. An endpoint without a current hint counts as a holder, so each costs one forwarded request per epoch. |

An endpoint's cost is its requests in flight times its recent latency, and 16 times that without the object. A latency is forgotten after 3 s, so a slow endpoint is tried again.

A replica also sorted the sources of a new object by their pending requests, so it could ask the other replica before the coordinator. That one rarely has the object yet, and if it was slow, it delayed the quorum. The coordinator is now first.

## Result

`StoreLoad` with 500 objects of 1 MB and three threads, on nine members with the `s3` profile. One member was stopped for 475 of every 500 ms. Old and new ran at the same time, three times, on a machine with a load average of 60 to 90.

| | Before | After |
|---|--:|--:|
| Bytes on the network per byte written; limit 3 | 3.84 to 3.86 | 3.11 to 3.14 |
| The same per byte read; limit 1 | 1.80 to 1.83 | 1.08 to 1.11 |
| PUT p99, ms | 260, 209, 472 | 203, 185, 578 |
| GET p99, ms | 141, 137, 136 | 119, 129, 116 |

The bytes are the same without the slow member. The PUT tail shows no clear gain, and the three changes were not timed apart. Earlier alternating runs on two shared cores were void: their medians varied fourfold.
