# Where the time of the main job goes

## Question

At full size, with 300 query nodes, how far are queries and commits from what the machines and the network allow, what do the machines wait for, and what gives way first under more load?
One machine cannot answer that: it has no network delay, and its nodes share their cores and stay warm.

## Setup

One run each at `2899c701`, with default settings, on 314 virtual machines (AMD EPYC): 300 one-core query nodes, two ingest and maintenance nodes with 8 cores, two sequencers with 4,
three store members with 4 and the `s3` profile, three catalog members with 2, and four generators with 8. The load is `fleet` at full size: 2,000 tables, 200 writers and 40,000 queries a minute.
Its history is 10 million rows, not the user's 4 PB. The network is a tunnel that uses the machines' cores, and the hosts have other tenants. All 121,000 answers were right, and no request failed.

```sh
bin/measure-cluster usage CONFIG LOG_DIRECTORY >usage.csv &    # on each machine
bin/measure-cluster start CONFIG HOST LOG_DIRECTORY            # all nodes at one instant
bin/measure-cluster round-trip CONFIG
bin/measure-cluster bench CONFIG a --shard I/4 --warm-up 60s --duration 120s --long-query 100s
```

## The table

Shares are of the machines' CPU time, from `/proc/stat`, up to the 90% mark of a phase or over the measured 120 s. "Computing" is Lockstep's user time. "Sending" is its system time and all other
processes and interrupts, which is mostly the tunnel, but includes the sampler. "Disk" is I/O wait. "Withheld" is time that the host gave to others.

| Phase | Limit | Half; 90%; last, or p50; p99 | Against the limit | Computing | Sending | Disk | Withheld | Idle | Waiting for | Why the last were last |
|---|---|---|---|--:|--:|--:|--:|--:|---|---|
| 300 nodes start, until they serve | Not derived; the median node used 7.5 s of CPU time | 10.3; 12.5; 30.1 s | | 59% | 15% | 1% | 2% | 23% | Not separated; the share includes nodes that had finished | Slower machines: the last 30 needed 11.3 s of CPU time for the same work, and the host withheld 9% |
| They warm up, while already serving | None if the code were compiled ahead; the median node used 90 s | 124; 169; 247 s | | 52% | 19% | 0% | 6% | 23% | As above | Slower machines: the last 30 needed 135 s of CPU time for no more rounds (correlation 0.98) |
| Queries of the first 10 s | 2.7; 14 ms | 19.6; 3,269 ms | 7x; 230x | 12% | 11% | 0% | 9% | 67% | Requests | Not separated: no node holds a file yet, and most links have not been used |
| **Queries** | 2.7; 14 ms | **8.5; 63.6 ms** | **3.1x; 4.4x** | 5% | 9% | 0% | 7% | 79% | Requests: 158 nodes ran no statement, and only forwarded | Waiting for other machines and for a core; see below |
| **Commits**, on the active sequencer | 39; 129 ms | **101; 238 ms** | **2.6x; 1.8x** | 13% | 19% | 0% | 4% | 64% | The store and the catalog; see below | More work: 3.6% are rerun after a conflict, and take 176; 375 ms. The others have a p99 of 211. |
| The same, on the ingest nodes | | | | 7% | 6% | 0% | 5% | 82% | The sequencer | |
| The same, on the store members | | | | 8% | 17% | 2% | 13% | 61% | The profile's added latency | |
| The same, on the catalog members | | | | 5% | 27% | 1% | 5% | 62% | Requests | |

**The limits.** A TCP connection took 2.15 ms at the median and 13.7 at the p99, under the reference load. A query needs one such round trip and its execution, 0.6 ms at the median.
A commit needs one PUT, which the profile makes 30 and 120 ms, and four round trips: the client's, the PUT's, and two for a replicated write of the root.

**A median query** spends 0.9 ms on the node that executes it, 4.6 more on the entry node, and 3.0 between that and the client; these are differences of medians. Nearly every query is forwarded, which makes the
design's own floor two round trips, or 4.9 ms. **At the p99**, the three totals are 25, 51 and 64 ms. The query log gave these means for 3,781 statements of a second run at the same rates. It omits about 15% of the statements, those of the busiest replicas.

| On the executing node, ms | Total | Version | Queue | Parse and plan | Fetch | Execute |
|---|--:|--:|--:|--:|--:|--:|
| The fastest 90% | 1.24 | 0.07 | 0.07 | 0.27 | 0 | 0.70 |
| The slowest 1% | 40.5 | 6.2 | 8.7 | 7.2 | 0 | 14.2 |

The log's stages are elapsed time on one core, so they include the time that the tunnel, the compiler or the host had it. These were not separated.

**A median commit** took 78 ms (p99 222) in a run of 40 s whose store added no latency. So the profile explains only about 24 of the 101 ms. The rest is round trips, the replicated store's own writes and CPU time, which were not separated.

## More load

The same processes, with a tenth of the history and 30 s for each step. Ranges cover a step's three intervals. All 1.9 million answers were right.

```sh
bin/measure-cluster bench CONFIG b --shard I/4 --history-rows 1000000 --preload-window 60s --warm-up 30s --duration 310s --long-query 0s \
  --query-steps 60s=5,90s=15,120s=30,150s=60,180s=1 --commit-steps 210s=3,240s=8,270s=1
```

| Step | Answers/s; refusals/s | Query p50; p99, ms | Commits/s | Commit p50; p99, ms | Idle: query nodes; catalog; sequencer; store |
|---|---|---|--:|---|---|
| Queries 5x | 2,900 to 3,200; 290, then 0 | 8 to 10; 391, then 60 | 100 | 123 to 155; up to 413 | 71%; 35%; 59%; 53% |
| Queries 15x | 8,000 to 9,000; 540 to 1,600 | 30 to 36; up to 1,201 | 100 | 540 to 598; up to 1,521 | 56%; **14%**; 55%; 40% |
| Queries 30x | 15,900 to 17,200; 1,800 to 3,200 | 70 to 81; up to 793 | 100 | 862 to 945; up to 3,379 | 37%; **9%**; 43%; 43% |
| Queries 60x | Void: two generators fell 7 s behind, and dropped 56,000 requests | | 100 | 892 to 1,140; up to 4,325 | 22%; **8%**; 35%; 50% |
| Commits 3x | 620 to 640; 0 | 12 to 13; up to 93 | 300 | 256 to 368; up to 1,206 | 76%; 62%; **22%**; 34% |
| Commits 8x | 630; 0 | 12 to 14; up to 128 | 490 to 580 of 800 | 427 to 498; up to 1,617 | 75%; 63%; **28%**; **24%** |

Queries and commits were normal 20 s after the query steps, and 10 s after the commit steps. In the last step, 200 writers with one commit in flight each bound the rate.

## What stands in the way

No speed work followed. In the order of their likely gain:

1. **The query load slows commits ninefold, probably through the catalog's machines.** Every latest read asks the witnesses there. With 300 entry nodes, few checks share a message, and from 15 times the query load those machines spend 62% of their time sending and 5% computing.
   Root swaps use the same machines. Larger catalog machines would test this; they were not tried.
2. **Queries are refused while the query nodes are mostly idle.** At five times the load, 9% were refused in the first 10 s with no node above 85% on average, nearly all for the generator with the hottest dataset. It took 20 s to end.
3. **The median query waits for the network,** twice. Sending it to a replica directly (`--affinity`) would save one round trip; it was not run here.
4. **A start is CPU time,** 90 s of it for the warm-up on one core, and the first queries still take seconds.
