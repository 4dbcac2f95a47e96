# Cold starts on separate machines

**Problem.** Witnesses, the scheduler, replica warming, the new scan and the Java executor had run only on one machine.
[Cluster benchmarks](cluster-runs.md#latency) has the current results, and [ten-times-load.md](ten-times-load.md) the later runs. Every figure here is from one run.
Most runs changed several things at once, so no change's own gain is known unless stated. No answer was wrong; runs 1 to 4 were stopped before their final audit.

## Six 8-core nodes, `dashboards`

At `788247b`, 4,760 requests failed in the first minute, and query p99 then stayed near 120 ms.

| Evidence | Cause | Change |
|---|---|---|
| 424 plans a second and 15 DuckDB cores at the start; 45 and 2 after three minutes | Each length of an `IN` list was a shape | Lists of literals are padded to a power of four. Lists of parameters are not. |
| The two joins across datasets had a p50 of 56 and 60 ms, and most other pages 11 | The joined dataset's new files came from the store | Replicas report their joins, and the view makes them followers of the whole joined dataset for five minutes |
| 2.2% of the statements fell back, with a p50 of 31 ms | `split_part` is a macro over lists | The executor has it |

A list as one slot would need one plan instead of about four, but also a list type in the planner and executor. It was not built.

## 299 one-core query nodes, `fleet`

One of 300 machines had no network and was left out. The tunnel takes about half of a flooded core, so a node saturates at 0.45 cores of its own.

| Run | Changes | Result |
|---|---|---|
| 1 | Those above; the warm-up forwards | Recovered after 70 s, to 18 / 120 ms. Before that, 78 failures and a commit p50 of 17 s. Four GETs per commit. |
| 2 | Replicas grow by 25% every 10 s; the compactor gets the feed; an idle cluster finishes its warm-up. ZGC with 1.8 GB, and C1 on half of the nodes. | No recovery in 150 s. 290 nodes ran statements, at 3,400 GETs a second. |
| 3 | G1 and C1; 3 carrier threads instead of 8; no local fallback; reconnection backs off; 12 fetch permits per core instead of 96 per node | Under 210 GETs a second, and commit p50 mostly near 150 ms. The hottest dataset got no answers. |
| 4 | Pings and refused forwards back off with the cluster's size; replicas may double every 10 s | The same |
| 5 | Every arriving page counts as 3 ms of load | Recovered after 40 s without a failure, to 15 / 90 ms |

**Run 1: too many replicas.** A statement's "CPU time" is elapsed time, so it includes the compiler's share of the core. Pushed files rose to
52,000 a second, ten times those of two replicas per dataset, and the new replicas read 480 MB/s from the store. Separately, compactors on ingest nodes
read every small file back: 370 GETs a second, and 2 once they had the feed.

**Run 2: a starved event loop.** It shared the core equally with eight carriers, the collector and C2, and got 7%. Every peer then seemed
silent, so the node ran all of its clients' queries itself, with cold caches, and reconnected to 300 peers every 3 s. Also, a query tried only three replicas, and
went to a cold substitute if all three were warming. ZGC's minor cycles took 8 s and allocations stalled, so one core keeps G1. Eleven of the twelve busiest nodes had C2.
With C1 alone, two nodes started in 8 s instead of 14 to 24 s. What C1 costs long scans was not measured.

**Runs 3 and 4: too few replicas.** The wrong guess was that pings and retries alone kept the hot replicas from working. Bounding them
halved the failed forwards, and cured nothing. A saturated replica finishes few statements, so it reported almost no load, and its dataset got no help. Run 1 had
recovered only because its load was overstated.

**Run 5** overshoots: the hottest dataset keeps about 14 replicas at 10 queries a second each. The 3 ms fits these machines, and overstates the cost on faster ones.

## 299 one-core query nodes, `dashboards`

It ran on the processes of run 5, with new tables, for 60 + 120 s. Failures fell from 500 a second to almost none at the end, so the steady state is unknown.
All statements ran in Java, and commits were unaffected after the first 20 s.

- **Refused pages wasted work.** The nodes began about 2,300 statements a second for 670 pages. The busiest replicas began 40 to 90 each, and the cluster refused up to
  4,000 requests a second. The likely cause is that statements are refused when they are demoted, after their first quantum, and then retried. No profile confirms that.
- Every replica plans every shape itself: 140 to 390 plans a second in the first 100 s.

## Remaining at `a3638bd`

- A replica of the hottest dataset uses 0.4 to 0.5 cores and allocates 50 MB/s. In run 1's profile, 46% of the Java samples followed
  commits, and 13% ran queries. A replica per group of tables would divide that work; more replicas do not.
- A scrape of `/metrics` took 30 to 65 ms of a cold core in run 1, and the generator scrapes all nodes every 10 s.
- A node that only stands by as sequencer has run no real commit. Its takeover left gaps of 2.6 and 2.8 s, against 0.6 s on a node with every duty.
- A returning node raises the p99 to between 0.5 and 1.6 s. It accepts requests while its synthetic load runs; that is the suspected cause.
- The pusher's shared budget was suspected, but run 5 dropped at most one push a second before its faults, so it is unchanged.
