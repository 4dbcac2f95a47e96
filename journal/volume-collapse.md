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
