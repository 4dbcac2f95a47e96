# Why 30,000 rows per commit collapsed on 32 cores

## Problem

`bench --history-rows 300000 --long-query 0s --rows-per-commit 30000 --preload-window 20s --warm-up 30s --duration 60s` took 81 to 86 of 100 commits/s at `b2c60c28`,
with a commit p99 of 20 to 30 s, a query p99 of 600 to 800 ms, and a quarter of the cores idle. The cause was unknown.

All runs are on a new virtual machine with 32 AMD EPYC cores, two nodes and the `s3` profile, unless stated. Pairs are p50 / p99 in ms. No answer was wrong.

## Where the commits waited

*Wrong guess: the disk.* It wrote 160 to 230 MB/s and was 21% busy. A flush took 0.1 ms, and I/O wait was 0.2 cores.

Thread dumps of a collapse, at 57 commits/s, had about 40 commits in the nodes, although all 200 writers were late. The others had not left the generator.
It used 7.7 cores, 3.4 of them in the kernel, and grew to 32 GB. Its own delay in sending a query had a p99 of 377 ms, of the 446 that it reported.
Each body was an array of 6 MB and a copy of 4 MB. ZGC maps such an array by itself, and a new virtual machine pays for the first touch of every page.
A second run on the same machine, whose memory had been touched, held 97 to 100 commits/s for 40 s.

The generator now writes a body into arrays of 128 KiB, formats times by hand, and collects more often.
Later it got a soft heap limit of 6 GiB and its own writer of JSON rows, which together took it from 7.7 to 5.3 cores.

## Following the bottleneck

One run per row, each on a new machine, with 30 to 50 s measured. The rows include all other work up to their commit, so only the first three isolate a change.

| State | Commits/s | Commit | Query p99 | Node cores | Disk, MB/s | What limited it |
|---|--:|--:|--:|--:|--:|---|
| `b2c60c28` | 57 | 30,523 / 35,127 | 446 | 13.1 | 229 | The generator |
| The generator's bodies in chunks | 84 | 10,707 / 30,540 | 1,090 | 15.5 | 547 | The disk: 70% busy, with 5 cores of I/O wait. 140 commits waited for a PUT or for the sequencer |
| [Seal steps](seal-steps.md), and short-lived files bypass the disk caches | 105 | 395 / 6,693 | 805 | 16.7 | 340 | CPU time, while the backlog of the start cleared. The last 10 s had 230 / 502, and 18 |
| [One PUT per sealed file](miss-priority.md), resident tables, sorting in column buffers | 103 | 276 / 4,321 | 1,145 | 17.6 | 172 | The same, beside a profiler. The generator took 8.3 cores |
| Cheaper JSON in the generator, and large commits pushed to replicas | 100 | 201 / 488 | 22 | 11.4 | 161 | Latency; 12 cores were idle |

So the disk was the second bottleneck, hidden by the first. Both nodes wrote every fetched file to their caches, 275 MB/s in all, and the kernel's writeback delayed the store's syncs.
A packed file above 128 KiB now reaches the disk only when it is fetched a second time, and compaction's unsealed inputs never do. The nodes write 1 MB/s.

The store wrote a sealed file twice, as parts of 16 MiB and then as one object. With parts of 40 MiB, its writes fell from 265 to 175 MB/s.

Two more changes were measured only together, on `telemetry`:

- A request's buffer had 128 KiB, so the handler of a 4 MB body could wait for the run queue 32 times. Large bodies are now read ahead, within a budget of the node.
- A query on a view tested every row of the unsealed commits for its tenant, although 30 of 31 files lacked it. A column of unsorted rows now records its codes in one bit per row.
  That test fell from 14.5% to 3.4% of the samples at 1x. Sorting large commits, which came minutes later, removes most of the same work.

*Tried without a gain:* attaching only packs of up to 256 KiB to the sequencer's, instead of 768. The expectation was smaller metadata packs, and so a shorter tail.
Steady intervals had 190 to 195 / 327 to 407 against 179 to 183 / 344 to 408, with 18% more PUTs, in one run each.

## Past capacity

`telemetry` at `--scale 0.5`, with `--commit-steps 10s=4,30s=1 --query-steps 50s=10,70s=1`; one run, near `70a559d2`. No request failed.

| Interval | Commits/s | Commit | Queries answered/s | Query | Refusal |
|---|--:|--:|--:|--:|--:|
| Before | 50 | 176 / 353 | 322 | 4 / 19 | |
| 200 commits/s offered | 108 to 123 | 980 to 1,102 / 3,690 | 321 to 326 | 62 to 77 / 764 | |
| The next 10 s; the 10 s after | 50 | 267 / 4,395; 175 / 662 | 330 | 10 / 316; 4 / 18 | |
| 3,300 queries/s offered | 50 | 396 to 438 / 3,924 | 2,650 | 70 / 302 | 41 / 373 |
| The next 10 s; the 10 s after | 50 | 196 / 1,187; 166 / 408 | 335 | 7 / 54; 3 / 18 | |

Goodput holds, and queries are normal 10 s after the load drops. The commit p99 was still 1.9 times its usual value after the first overload. A few commits took 10 to 21 s.

## Final runs

At `ae03ae39`. The [manual](../docs/reference/benchmarks.md#the-real-data-rate) has the commands and the latencies. The highest scale of `telemetry` that held:

| State | History rows at 1x; disk caches | Held | Did not hold |
|---|---|---|---|
| Seal steps | 30 million; default | | 1x: 75 commits/s, and most queries timed out |
| Resident tables, sorting in column buffers | The same | 0.5x: query p99 97, commit 171 / 354 | |
| Large commits pushed and sorted, their parts in memory, absent tenants skipped | The same | 0.5x: query p99 19 | 1x: 101 commits/s and a query p99 of 162, but 17 failures in 30 s |
| `ae03ae39` | 60 million; 512 MiB | **0.75x** | 1x: 42 to 260 failures in 60 s |

Cores of 32, over 50 s of the measured time. The second run of three stands for 1x.

| Where the time goes | `telemetry` 0.5x | 0.75x | 1x | `b2c60c28` at 1x | `fleet`, 30,000 rows |
|---|--:|--:|--:|--:|--:|
| Nodes: virtual threads, which run queries, commits and replicas | 5.5 | 9.6 | 13.7 | 15.6 | 7.0 |
| Nodes: seal steps, minor rounds and major steps | 1.5 | 2.5 | 2.9 | 4.1 | 1.5 |
| Nodes: garbage collection | 0.5 | 1.3 | 3.2 | 2.6 | 0.5 |
| Nodes: all, with the kernel's share in parentheses | 8.5 (1.1) | 15.0 (1.9) | 21.6 (2.6) | 24.2 (2.7) | 10.8 (1.1) |
| Store; catalog | 1.3; 0.5 | 2.2; 0.6 | 3.3; 0.6 | 2.5; 0.4 | 1.3; 0.6 |
| Generator | 1.9 | 2.6 | 3.0 | 3.2 | 5.2 |
| Idle; waiting for the disk | 19.0; 0.2 | 10.6; 0.3 | 2.9; 0.2 | 1.3; 0.2 | 13.7; 0.2 |
| Disk: MB/s; busy | 125; 21% | 187; 30% | 235; 33% | 376; 44% | 177; 22% |
| GETs/s | 355 | 851 | 2,032 | | 177 |
| Node CPU time per row, queries included, µs | 4.7 | 5.6 | 6.2 | | 3.6 |

The target for a row is 2.6 µs without queries; [its limit](row-cost.md#the-limit) is far lower. One machine has no phases or last machines, so the tail is given by its percentiles.

What stands in the way:

1. **At 1x the machine is out of CPU time, and gets worse as the windows fill.** The best intervals, 30 to 40 s after the start, had a query p99 of 150 to 227, and the last 728 to 5,541.
   GETs grow faster than the load. With default disk caches and a shorter run there were 790 a second. That misses of the small caches are the cause is inferred.
2. **Single commits stall for 85 to 94 s at saturation,** in every run at 1x, and no refusal was counted. Their writers' later batches are most of the commit p99. The cause is unknown.
   Stalls of 10 to 42 s appeared in earlier overloads, all of which included the read-ahead of bodies; runs before it collapsed too far to tell. That change is therefore not cleared.
3. **A cold start takes 20 to 40 s** on a new machine, which backs its memory on first use.
4. **`fleet` slows down after about 80 s.** Its steady intervals have a query p99 of 6 to 16 and a commit p99 of 343 to 428. The last interval had 50 to 837 and 529 to 2,357, in all four runs of that length. The cause is unknown.
5. A commit of this size takes 155 to 190 ms at the median on idle cores, against about 40 for one PUT. Its stages were not timed.

The reference load did not regress: `fleet` had queries of 1.00 / 4.1 and commits of 66 / 126 on 3.4 node cores, in one run of 30 s. `b2c60c28` had 1.0 to 1.3 / 4.1 to 7.5 and 71 to 78 / 140 to 159, on another day.
