# The stages of a query

## Method

A temporary patch stamped each query at 19 points in the generator and the node, which share a monotonic clock. Variants took turns every second in one cluster at the reference load
of `fleet`, on 32 AMD EPYC cores, with about 5,500 queries each. A run that switches variants is slower than a plain one, and equal variants differ by about 10% at the p99.

## Where the time went

Mean µs of the queries between the 40th and 60th percentile, and between the 98th and 99.7th. The two builds ran apart, and the host was busy during the first.

| Stage | Median at `781fbe73` | Tail | Median at `41e2ab65` | Tail |
|---|--:|--:|--:|--:|
| The generator wakes and encodes | 144 | 567 | 1 | 0 |
| Its write, until the event loop has read | 84 | 990 | 128 | 2,108 |
| HTTP decoding | 28 | 113 | 28 | 42 |
| A carrier wakes | 68 | 139 | 72 | 223 |
| Token and JSON | 45 | 161 | 44 | 85 |
| Routing and admission | 97 | 289 | 74 | 163 |
| Three writes to the witnesses | 128 | 161 | 133 | 268 |
| Waiting for them | 290 | 868 | 54 | 343 |
| Names and plan lookup | 76 | 170 | 49 | 117 |
| Operator setup | 40 | 153 | 35 | 61 |
| Scans and operators | 306 | 1,262 | 253 | 564 |
| Encoding | 71 | 128 | 72 | 201 |
| The loop wakes to write | 120 | 797 | 0 | 0 |
| The write, until the generator notices | 140 | 736 | 27 | 141 |
| The generator decodes | 120 | 258 | 0 | 0 |
| p50; p99 | 1,762 | 6,649 | 979 | 4,502 |

Waking a thread costs the waker about 45 µs here. Within the scans, first touches of new files (handles and footers) are about 15 µs, and deletion vectors 50.
Collector pauses were not stamped. The tail is [wake-ups](time-slices.md), and no stage of the engine.

## Each change by itself

| Variant of `41e2ab65` | p50 / p99, µs | |
|---|--:|---|
| Unchanged | 979 / 4,502 | |
| Without [speculative reads](speculative-reads.md) | 1,201 / 4,710 | |
| The event loop writes the response, not the handler | 1,121 / 5,302 | |
| The generator's threads sleep instead of polling | 1,124 / 5,649 | No gain of the engine, nor is the 0.24 ms of encoding and decoding that it no longer counts |
| Without all three | 1,426 / 5,930 | |
| The statement's virtual thread runs on the event loop | 998 / 6,785 | Rejected again: it saves 40 µs of hand-off, and other connections wait behind it. |
| Another thread writes to the witnesses | 995 / 4,430 | Rejected: the confirmation comes as much later as the statement ends sooner. |
| Only two witnesses are asked | 1,136 / 6,340 | Rejected: the slower of two is much slower than the second of three. |
| All processes at the nodes' nice value | 999 / 4,662 | The nodes' lower priority costs nothing at this load. |

## By protocol

The three protocols took turns each second in one cluster at `de2122d4`, so each warmed up on a part of the load. Each cell is p50 / p99 in ms over 2,500 to 6,100 queries of one run.
No answer was wrong, and 1.3% of the speculative statements of `fleet` ran again. The run ended before `dashboards-holdout` had a result.

| Workload; warm-up | JSON | Arrow | PostgreSQL port |
|---|--:|--:|--:|
| `fleet`; 30 s | 1.08 / 4.2 | 1.20 / 5.7 | 1.78 / 8.9 |
| `dashboards`; 15 s | 1.66 / 7.2 | 1.77 / 11.7 | 2.72 / 23.1 |
| `metering`; 15 s | 0.99 / 3.4 | 1.11 / 3.8 | 1.47 / 4.2 |

Arrow's writer costs about 0.12 ms. The PostgreSQL port still translates each statement once per table name and list length, and parses the translated text at every execution.

## Wrong guesses

- **Huge pages.** ZGC's heap is shared memory, which gets none here. `MADV_COLLAPSE` gave them to all 6.5 GiB of one node, and its median then equalled the other node's, 1,025 µs.
- **A second quantum without a slot,** for statements that the kernel preempts on one core: 3,737 to 4,616 queries/s, against 3,962 to 5,024.
- **Writing on the handler's thread** is a loss on a saturated core, where each write wakes the client: 15% of the samples. A node with queued queries leaves it to the loop.

## One core

With the [flood fix](bugs/flooded-node-refuses-late.md) and that rule, 64 clients got 5,109 to 5,688 queries/s, against 3,962 to 5,071 without them, in five alternating runs of 3 s on a busy Xeon.
C2's thread had other cores. With it on the same core, an EPYC node reached only 2,841 after 80 s of load, and was still compiling. At 1,000 queries/s the p99 was 8.3 and 13.2 ms with G1.

## What remains

- The event loop could start the version check while the carrier wakes, which might save 0.1 ms. It would have to guess the dataset from the unparsed body.
- PostgreSQL sessions keep their own virtual threads. The JDK's poller wakes them and they write directly, so Netty's loop would save no hand-off.
