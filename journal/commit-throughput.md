# Commit throughput

## Problem

The target is 2,000 commits/s through one root at a p99 of 500 ms. `CommitLoad` completed about 1,300, because one thread
wrote every manifest.

All figures are from `CommitLoad` at 2,000 offered commits/s, on six cores of a machine whose load average from other
work was 20 to 90. That noise is larger than each of the local gains below.

## Roofline

A commit of 20 appends writes about 52 nodes and 20 KiB. One second has 500 µs for each of 2,000 commits.

| Resource | Cost per commit, before | After | Ceiling after, commits/s |
|---|---|---|---|
| The serial thread | 480 to 690 µs | 300 µs at 2,000/s, 140 µs with a full queue | About 7,000 |
| The publisher, mostly cache updates | 160 to 190 µs | 160 to 200 µs | About 5,000 |
| Collector pauses, which stop both | 110 µs | 90 µs | Added to both rows above |
| All CPU, writers and the in-memory store included | 2.2 to 2.7 ms | 1.9 to 2.2 ms | About 2,900 on six cores |
| Metadata PUTs: 16 in flight, of 256 commits, about 100 ms each | | | About 40,000 |

The ceilings are computed. The highest measured rate was 2,672 commits/s, of 5,000 offered.

## Less work per table (d839956)

The profile had no dominant method. Of the serial section, the file index took 21%, manifests 16%, new entries 12%, table and
schema lookups 14%, and copying node maps at the seal 7%. The collector and the compiler took 40% of the process.

| Step, cumulative | Serial µs, in longer runs | Serial µs, in one round at a load average of 88 |
|---|---|---|
| Before | 646, 686 | 480 |
| Nodes keep their bytes, are written without protobuf builders, and a sealed pack is held in constant time | | 553 |
| Summaries merge a node at once, and keys compare without iterators | | 619 |
| Fewer lookups per table, and a flush reuses its entries' bytes | 499 | 657 |
| Stored bounds stay encoded until they are read | 507, 491, 476, 394 | 516 |

The round was meant to give each step's own gain, and shows only the noise, so **those gains are not known**. In the longer
runs the steps together saved about a quarter, and raised 1,040 to 1,290 commits/s to 1,550 to 1,800; one more run had 1,020.
Encoded bounds did not speed up the serial thread. They cut the process from 2.5 to 2.1 ms per commit, in one pair of runs.

**Wrong guess: encoding is the cost.** With the builders gone, the top frames were loops that only follow references, which
points to cache misses. More of this work would not have reached the target.

## Datasets in parallel (c26daf9)

| Option | Verdict |
|---|---|
| One path rewrite per batch | Not possible: every version has its own readable root. |
| One pack segment per dataset | Not built. A reference holds its offset, so segment sizes would have to be known in advance. |
| **Threads reserve each node's offset in one shared pack** | Chosen. The format is unchanged. |

The serial section takes queued commits whose datasets are disjoint, screens them, and gives them consecutive versions. Their
manifests and relation trees are written concurrently. The dataset tree, the ledger and the roots follow in order. Any
refusal or cache miss rolls the group back, and its commits are applied one by one. The serial thread takes tasks itself and
never waits for a worker to start, so a busy node falls back to one thread.

With the same options, this step alone went from 1,555 commits/s at a p99 of 3,518 ms to 1,990 at 394 ms, and from 491 to 285
serial µs. Three later runs are in [Load tools and their results](#load-tools-and-their-results). In the round at a load average of 88,
it completed only 536 commits/s, with five times the usual collector pauses.

3,000 seeds of the simulation passed. It has two datasets and runs one task at a time, so only `CommitGroupTest` and the load
runs cover concurrent writes to a pack.

## Limits

- One dataset is still limited to one thread, or about 1,500 such commits a second.
- Commits with overwrites, skewed datasets, a real catalog and the change feed were not measured at this rate.
- First touches of transparent huge pages stalled a growing heap for seconds on this virtual machine, so the command touches
  the heap in advance.

## Smaller changes

Each maintenance node made two barrier reads and two listings of all datasets a second. It now reads the catalog at most once a
second, and only while its cached pointer does not advance; it lists every 5 s. A node without datasets does both every 5 s.
The ledger recognizes data keys by their prefix instead of a regular expression. Neither change was timed.

## Load tools and their results

`CommitLoad` measures the protocol alone, in one process: open-loop commits to 20 of 2,000 tables,
with the `s3` profile's latencies (no hedging) and 2 ms per catalog call. Latency includes the
intent and the data pack's PUT.

```sh
./mvnw -q -Dquick -pl core/commit -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -Xms8g -Xmx8g -XX:+AlwaysPreTouch -XX:+UseTransparentHugePages -XX:MaxGCPauseMillis=20 \
  -XX:MaxTenuringThreshold=1 -cp "core/commit/target/classes:core/commit/target/test-classes:$(cat core/commit/target/classpath)" \
  dev.lockstep.commit.load.CommitLoad 2000 25
```

Three runs of 50,000 commits, on six cores of a machine shared with other work. The rate of completion
includes the wait for the last commit.

| Offered/s | Done/s | Failed | p50 / p99 ms | PUTs per commit | Metadata per commit | CPU per commit |
|---|---|---|---|---|---|---|
| 2,000 | 1,988 | 0 | 163 / 383 | 1.03 | 20.9 KiB | 2.2 ms |
| 2,000 | 1,993 | 0 | 160 / 414 | 1.03 | 20.9 KiB | 2.2 ms |
| 2,000 | 1,983 | 0 | 137 / 304 | 1.04 | 20.9 KiB | 1.9 ms |

These commits append to 50 equally busy datasets; [other workloads](#limits) cost more.

`SequencerLoad NODE_CONFIG SCALE SECONDS`, in the tests of `server/cli`, sends change sets like the reference workload's to a running
cluster whose nodes have `duties=sequencer`. Build its class path in the same way. [The journal](sequencer-load.md) has its results.

`CommitCostTest` commits to 20 tables, with one pack per commit. A warm commit makes two requests, for its pack and its marker.

| Warehouse | Metadata per commit | Requests on a cold sequencer |
|---|---|---|
| 200 tables, 10 versions | 15.0 KiB | 16 |
| 20,000 tables, 10 versions | 16.7 KiB | 16 |
| 200 tables, 10,000 versions | 24.6 KiB | 12 |
