# Runs on separate machines, and the soak

Except for the soak, these runs put every process on its own virtual machine. [Benchmarks](../docs/reference/benchmarks.md) has the method.
The runs and their targets predate `1439f83f`. Every answer was checked, except where stated, and none was wrong.

The store has the `s3` profile. The machines have 4 GiB per core. Their
processors vary by up to a factor of two, and the network is a tunnel with round trips of at least 2 ms that uses their
cores. Each figure is from one run. Latencies are p50 / p99 in ms.

## Latency

The full load starts at once on new processes, and each request goes to a random node. Latencies cover the two minutes after a
60 s warm-up. Bold figures miss their target.

```sh
lockstep cluster configure --hosts hosts.txt --dir CONFIG
bin/measure-cluster start CONFIG HOST LOG_DIRECTORY    # on each server
bin/measure-cluster wait CONFIG
bin/measure-cluster bench CONFIG run --workload fleet --warm-up 60s --duration 340s --long-query 100s --intervals
bin/measure-cluster faults CONFIG HOST LOG_DIRECTORY START_TIME PLAN    # on each server
```

| | 6 nodes with 8 cores and every duty | 300 one-core query nodes | The same |
|---|---|---|---|
| Workload and commit | `dashboards`, `b4856ded` | `fleet`, `6a470d7c` | `dashboards`, `e2932a4e` |
| Query | 8.5 / 19 | 11 / **37** | **14 / 62** |
| Query target | 12 / 30 | 12 / 25 | 13 / 40 |
| Commit | 81 / 189 | 92 / 220 | 103 / 237 |
| Round trip (TCP connect) | 2.3 / 3.4 | 2.5 / 13 | |
| Cold start | No failure; steady after 20 s; commit p99 up to **3.2 s** | No failure; steady after 20 s; commit p99 up to 255 | **604 failures**; steady after **70 s**; commit p99 up to **951** |

- The last column has medians of ten-second intervals, and its run was stopped before the final audit.
- The six nodes stalled once for about 2 s, after 50 s and without a fault. The cause is unknown.

## Latency under faults

The first two runs, continued. Figures are the p99 of the worst ten-second interval, for queries and for commits. No request failed, given
retries on other nodes. A freeze lasts 10 s.

| Event | 6 nodes | 300 nodes | Target |
|---|---|---|---|
| None | 189, 527 | 46, 249 | |
| One node, or 30, killed | **411**, 1,490 | 42, 243 | Query 3x steady |
| They return | 29, 205 | 39, 230 | Both 1.5x |
| One node, or 30, frozen | 30, 8,278 | **1,582**, 246 | Query 3x |
| The catalog's leader killed | 23, 942; gap 0.9 s | **90**, 2,544; gap 2.4 s | Query 2x |
| The catalog's leader frozen | 23, 2,865; gap 2.7 s | 60, 3,142; gap 2.9 s | Query 2x |
| The sequencer killed | **503**, 2,142; gap **1.2 s** | 58, 747; gap 0.5 s | Query 2x; commit gap 0.7 s |
| The sequencer frozen | 30, 6,205; gap 1.4 s | 43, 2,509; gap 1.9 s | Query 2x; commit gap 2 s |

## Ten times the load

`fleet` with `--scale`, from several generators. The target on 900 machines is 15 / 50 for queries, and a commit p99 of 300.

| | 46 machines | 903 machines | The same, afterwards |
|---|---|---|---|
| Scale and commit | 10, `e2932a4e` | 10, `97a7f7f5` | 7 |
| Query nodes | 14 with 8 cores | 838 with one core, 6 with two, 16 with eight | |
| Preloaded | 80 s, a tenth of the history | All | 80 s, a tenth of the history |
| Query | 9.8 / 31 | About 14 / 45 | 13 / 51 |
| Commit | 258 / 690, rising | **p50 about 2 s, then a gap of 73 s** | 171 / 421 |
| Failed requests | 0 | **Over 10,000** | 196 in the warm-up, and 1 after it |
| Round trip, p50 | Not measured | | 3.2 |

**The 903 machines did not hold ten times the load.** The sequencer's limit there was about 1,000 commits a second, so the backlog of the
cold start never drained, and it [collapsed](ten-times-load.md). The generators gave up on at least 45 commits, which the checker counts as violations. Later answers of their
datasets were not checked, and there was no final audit. The network had lost links to up to 23 machines at a time.

These runs set `LOCKSTEP_JAVA_OPTS` on the large nodes, as in [Sizing](#sizing).

## Capacity and overload

`fleet` on one-core query nodes at `c0615c42`, beside the reference ingest, with 80 s preloaded. `--query-steps` raised the rate every 10 s.
Capacity is the last step with under 5% refused. The 100-node run was stopped before its final audit.

| Nodes | Capacity, queries/s | Per node | Query p99 there | Beyond it |
|--:|--:|--:|--:|---|
| 10 | 730 | 73 | 996 | At 3x: goodput **47%**, p99 **over 30 s** |
| 30 | 3,350 | 112 | 1,040 | At 2x: goodput **61%**, p99 **over 30 s** |
| 100 | 9,260 | 93 | 400 to 860 | Timeouts too |

- **One-core nodes miss the overload target:** requests time out instead of being refused. Commit p99 stayed within twice its steady value.
- Six 8-core nodes answered 10,700 `dashboards` queries a second at 16 / 49. Offered 24,000 for a minute, they answered 16,000 at a p50 of about 60, refused
  the rest, and were normal after 10 s. Generator stalls void that run's p99.
- Overload on 300 nodes is not measured.

## Overload on pinned cores

These runs used one machine (AMD EPYC), whose other cores were busy. One query node had one core, and the other servers and the generator shared three.
The rate was 100 queries a second, then 900 for 60 s, and at the end 320, which shows the capacity.

```
CORES=31 taskset -c 28-30 bin/measure-overload OUTPUT_DIRECTORY --workload dashboards --scale 0.1 --query-rate 1000 \
  --long-query 0s --duration 135s --sample-interval 5s --query-steps 20s=9,80s=1,95s=2.7,115s=3.2
```

| Measure; p99 is that of the worst 5 s | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| Capacity, answers/s | 294 | 278 | 261 |
| Answers/s in the overload; in its worst 10 s | 343; 206 | 408; 335 | 350; 236 |
| Answer p99; refusal p99, ms | 126; 160 | 125; 118 | 145; 177 |
| Commit p99 before; during, ms | 169; 215 | 514; 198 | 149; 186 |
| GETs/s before; during | 0.4; 0.6 | 0.2; 0.3 | 0.1; 1.3 |
| Query p99 before; 5 to 15 s after, ms | 37; 33 | 34; 49 | 75; 59 |

Answers can exceed the capacity, because an overloaded node refuses more of the expensive pages. No request failed other than by refusal.

## Steady state

110 minutes at the reference rates with the default one-hour retention, at commit `1906e3a`. Three nodes, the catalog, the store and the
generator shared 16 cores of a 32-core VM, whose other cores ran builds and fault tests.

```sh
lockstep cluster up --dir D --nodes 3 --store-profile s3 --node-option cache-size=1GiB --node-option query-threads=8 --jvm-option=-Xmx8g
lockstep bench --dir D --rows-per-commit 200 --history-rows 2000000 --warm-up 10m --duration 100m \
  --affinity --ramp --preload-window 0s --long-query 30m --pin-at 5m --pin-read-at 64m --pin-read-url WIPED_NODE --csv soak.csv
```

All 4,330,645 answers were right. They include two 30-minute queries, and the version pinned at minute 5, read at minute 64 from
a node that had been killed and wiped at minute 62. The table has means of ten-minute periods; deletions begin at minute 72.

| Measure | Minutes 0-10 | 50-60 | 80-90 | 90-100 | Levels off |
|---|--:|--:|--:|--:|---|
| Files per query | 4.4 | 4.8 | 5.0 | 4.9 | Yes |
| Compaction backlog | 9,300 | 9,500 | 9,700 | 9,500 | Yes |
| Data and metadata objects | 145,000 | 688,000 | 811,000 | 801,000 | Yes |
| Old-generation heap, all nodes, GB | 12.4 | 14.8 | 15.0 | 15.1 | Yes |
| Catalog entries | 68 | 75 | 81 | 74 | Yes |
| Node cores | 8.7 | 10.2 | 10.1 | 10.3 | Yes |
| Compaction output, MB/s | 5.4 | 8.5 | 10.3 | 10.8 | **No** |

![Latency, files per query, backlog, objects, memory and catalog size over the run](soak.svg)

- A commit cost 1.93 PUTs and 25.5 KiB of metadata, maintenance included. Write amplification was 3.8.
- The workload deletes a customer every 10 s, which rewrites that customer's files in every table of its dataset. That
  work grew with the tables, and is [now bounded for each](compaction-output-growth.md).
- **The p99 misses the target of 1.2x.** From the first to the last ten minutes, queries went from 14 / 62 to 27 / 166, and commits from
  92 / 180 to 117 / 296. Latency rose and fell throughout, probably with the VM's other load: in minutes 84 to 87 the median interval had a p99 of 72
  and 178. The same soak on separate machines, at `d8cf62a`, went from 68 to 66 for queries and from 193 to 404 for commits.
- **Minutes 62 to 73 are not a steady state.** The kill overloaded the two other nodes for a minute: about 1,700 requests failed, and so did the third long
  query. The generator then [stalled until its idle connections were closed from outside](real-machines.md#the-load-generator-did-not-recover-from-a-burst),
  which failed about 5,600 more. No request failed at any other time.

## Faults

25 machines at commit `696c7bd`: five catalog members, five store members, thirteen 2-core nodes, of which three had the
sequencer duty, and two [recorders](../testing/chaos/README.md), which together sent 40 commits a second for 19 minutes. Then every node was
destroyed, and `chaos reread` read every key and table from three new ones.

The checker judged 29,475 committed keys, 95,916 pages and 126,778 key lookups under 17 faults, and found **no violation**.
The longest that a key was seen pending without a writer was 23.8 s.

| Fault | Longest gap in commits | In latest reads |
|---|--:|--:|
| Seven partitions of 15 s, four of them one-way | 5.1 s | 3.7 s |
| Power loss of all three sequencers | 37.5 s | 0.2 s |
| Power loss of all catalog members | 30.7 s | 10.9 s |
| Power loss of all store members | 25.5 s | 0.3 s |
| Power loss of ten nodes, or of one store member | 0.5 s | 1.0 s |
| Disks limited to 200 (catalog) or 50 (store) operations a second, 2% packet loss, clocks two hours ahead or behind | 0.6 s | 0.2 s |
| One machine of each role destroyed at once, and replaced with an empty one | 4.1 s | 2.7 s |

A power loss drops unsynced writes, and its processes were started again 10 s later. The three total outages came 40 s apart, so
each met a cold, backlogged cluster. Commit p50 stayed above 1 s until 140 s after the last, while other faults continued.

## Sizing

Busy cores of Lockstep's processes in the runs above. The network tunnel comes on top.

| | Reference load | Ten times, on 46 machines |
|---|---|---|
| Nodes with every duty | 8 busy, on six with 8 cores | |
| Or query nodes | 10 busy, on 300 with one core | 25 busy, on 14 with 8 cores |
| Ingest and maintenance | 2.1 busy, on two with 8 cores | 19 busy, on ten with 8 cores |
| Sequencer | 1.1 busy, on two with 4 cores | 4.3 busy of 8, which is near its limit |
| Catalog members | Three with 2 cores | Three with 4 cores |
| Bundled store members | Three with 3 cores | 14 with 4 cores |
| PUTs per second, and their cost for 30 days at $5 per million | 155, $2,000 | 1,290, $16,700 |
| GETs per second, and their cost at $0.40 per million | 36 to 57, $37 to $59 | 153, $160 |

Prefer a few nodes with several cores, because each replica repeats its dataset's commits. One core followed 15 commits a second of a
dataset, but not 100. In a mixed cluster, the busiest datasets move to the largest nodes.

At ten times the load, the 8-core nodes had `-XX:+AlwaysPreTouch` and these options:

| Duty | `LOCKSTEP_JAVA_OPTS` |
|---|---|
| `sequencer` | `-XX:+UseG1GC -Xms16g -Xmx16g -Xmn3g` |
| `ingest`, `maintenance` | `-XX:+UseG1GC` |
| `query` | `-Xms7g -Xmx7g` |

The other runs with separate duties also used G1 for the first two.
