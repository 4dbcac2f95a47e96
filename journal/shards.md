# Shards

The busiest dataset of `telemetry` gets 600,000 rows and 140 queries a second. With [resident tables](resident-tables.md), each replica still received and held all of it, which one core with 4 GiB cannot do.
The target is 12 such nodes with a p99 of 50 ms, and at most 3 bytes received for each byte ingested. This entry did not meet it; [resident views](resident-views.md) continue it.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| What a shard is | A cache. Files and manifests know nothing of it. A scan reads resident rows only if their keys provably cover its filter, so a stale view or a wrong route costs only time. | Partitions in the format, which would make a split a rewrite. |
| Ranges or hashes | Ranges. They are ordinary filters, so bounds prune them, and [fragments](fragments.md) needed no new kind of scan. | Hashes, which balance without statistics, but which no bound prunes. |
| Which key | The column that 75% of a dataset's pages fix, by filter or by policy. It stays down to 50%. | The clustering column, which tables need not declare. |
| Keyed tables | Divided only if the primary key contains the shard key. Otherwise an upsert could move a row to another shard, whose old owner would not see it. | |
| Routing | The entry node searches the statement's tokens for the key, and then the claims. It binds nothing. | Learning routes by statement shape, which each entry node would do again. |
| Slices | The ingest node writes one ordinary file for each range, of at least 2,048 rows. Its bounds decide who gets it, and a missed slice is one GET. | One file with a row group for each range, whose byte ranges need a change of the format. Slices beside the file, which are encoded twice. |
| Split points | Quantiles of keys that the ingest nodes sample. A shard is sized for 10 minutes of rows at 1.5 bytes a value, in half of the resident memory, and splits at 1.3 times that. | |
| Moves | The view has the current and the next shards. The next take over when their owners report them loaded, or after 60 s. Giving up keys is a delete in memory. | |
| Statements without a key | The coordinator takes all ranges from one view, and sends each as a filter at one version. They are disjoint and complete wherever they run, so a moving split point cannot lose or repeat a row. | |

The price of slices is one manifest entry for each shard and commit. They count toward the backlog limit of 2,048; a cluster reached 1,600. Every shard also receives all entries, about 47 KB a commit.

## Steady load

Four one-core nodes with 4 GiB held two shards, each at the target's 100,000 rows a second, with 47 queries a second after a ramp. The machine was busy, and each row is one run. Only 30 s of rows were preloaded, so the shards were far from full.

| Version | Panels, p50 / p99 in ms | All queries, p99 |
|---|---|--:|
| First | 12 / 238 | 396 |
| Slices encoded compactly, and the partial aggregates of views prepared; 200 s | 6.2 / 47 | 182 |
| The same, 80 s | 6.2 / 30 | 152 |

The nodes used 0.31 cores each, a fifth of it in the compiler. Aggregates of the whole dataset had a p99 of 353 ms. The nodes received about 2.3 bytes for each byte ingested: 2.85 MB/s of files each, 0.23 of metadata and 0.9 from the store, at 7 MB/s of ingest.

A later run of `bin/measure-shards` at `de5a53f8` had three nodes and three shards, so each node held two, with 144,000 rows and 34 queries a second. Over 30 s, panels took 7.9 / 39 and all queries 8.1 / 97, and the nodes received 2.46 bytes for each byte ingested.

The only comparison with `disable=shards` is one pair of runs at `de3cf3e3`: four nodes, 200,000 rows and 46 queries a second, 60 s after a ramp of 60 s.

| | Panels | All queries | Commits | Cores of the nodes | Bytes received per byte |
|---|---|---|---|--:|--:|
| Two shards | 11.5 / 77 | 11.9 / 124 | 196 / 511 | 1.25 | 2.26 |
| None | 36 / 639 | 39 / 658 | 443 / 1,168 | 1.14 | 3.14 |

The machine's load average rose from 59 to 130 during the pair, and the commits slowed down too. So the latencies do not prove a gain; the bytes depend less on that.

- **Resident rows were not enough.** Between 4 and 11% of the panels on views waited for a GET: compaction had replaced files that no node was told to prepare.
- **Slices were first staged like small commits,** at 38 bytes a row. They now get the encodings of the write that they came from.

## Cold starts

At first, every run that applied the full load at once to cold nodes collapsed, locally and on 12 separate machines. No resident load ever finished: each statement read the same files for itself, and the load yielded the core to them.

| Change | Effect |
|---|---|
| Scans wait for a shard's load (`LoadGate`) | Loads finish, but at only 100,000 rows a second with two nodes on a core |
| A cold load does not yield | About 650 ns a row, in code that is not yet compiled |
| A shard loads its main table before the first query (`ShardPreloader`) | About 200 MB were resident when the queries began |
| It also preloads partial aggregates, and caches only its own groups (`ShardPartials`) | Not measured apart |
| Statements wait for a follower that is over 16 commits behind | Not measured apart |

With the first three, 12 nodes and 6 shards got the full load at once, on a host that ran a second cluster. They were overloaded for 110 s, with 150 failed queries and no wrong answer. The last interval had a p50 of 32 ms and a p99 of 234.
They received 3.8 bytes for each byte ingested. With two nodes on each core, they never recovered.

The profile of that overload is flat. A statement costs 27 ms before its code is compiled, and each node gets 0.7 fragments a second of aggregates over the whole dataset, each of 10 to 30 million rows at 12 ns.

## On separate machines

Twelve one-core machines, whose cores had about half the speed of the local ones, ran `42040f0c` with all five changes. They stayed saturated at 111 of 140 queries a second, with a p50 of 15 s.
Together they received 39 MB/s of files and 11 of metadata, and fetched 54. Statements took 2.6 of their 8.3 busy cores. The Java samples of two nodes:

| Share | Work |
|---|---|
| 11 to 19% | Comparing the keys of each commit to the `LATEST BY` table with its files, in advance. The owners of a sharded dataset now skip this while the table is resident, which was not measured. |
| Up to 17% | Loading a keyed table again in the middle of the run. Probably its follower had fallen behind the retention of 20 s. |
| 10 to 15% | Planning a view's scan file by file |

**Neither keyed table of `telemetry` is divided.** Their primary keys, the vehicle and the session, lack the customer. So every node receives and indexes all their rows, however many shards there are.

## Three hundred nodes

`LargePlacementTest` plans 60 datasets with the skew of `telemetry` on 300 one-core nodes. It showed two faults, both of which doubled a node's rows while about 100 nodes were idle:

- A new shard could go to an owner of a dataset that was not divided yet, and which kept that owner for its own first shard. New shards now avoid such nodes.
- Whole datasets kept the owners that hashing gave them at the start, even beside a shard. One now moves to an idle node if others take over 2% of its owner, and a full shard counts as a tenth of a core.

A full shard also keeps one slow core a third busy, so while most of at least 32 small nodes would be idle, shards have down to half the size and owners are added at 10% instead of 30%.
That stops at eight shards, because each adds an entry to every commit. The simulation then uses 226 nodes instead of 203, none for more than one shard's rows. No cluster has compared the two.

## Tests

- `RandomResidentTest.matchesFilesInShard` changes a node's keys at random between commits and scans, and compares each scan with the files.
- `ShardedQueryTest` checks routing and answers in a cluster whose shards change.
- `lockstep chaos` shards two datasets at 1 KiB, and fails unless shards were loaded, scanned and sent fragments. Two minutes with six kills, pauses and drains had 2,645 shard scans, 10 loads, 1,904 fragments on shards and no violation. Its faults are not aimed at splits.
- The cluster's differential test was run by hand with `shard-size=1KiB` and `shard-key=*.k`: 1,164 equal results, with 716 shard scans and 687 fragments on shards. CI does not run it so.

Of eight planted bugs, `matchesFilesInShard` caught six:

| Bug | Failed cases of 6 |
|---|---|
| Resident rows answer a filter that their keys do not cover | 5 |
| A range includes its upper end | 5 |
| A shard gains keys without a load | 5 |
| Applied rows with a NULL key are dropped | 3 |
| A table is divided although its primary key lacks the shard key | 1 |
| A shard's cached groups answer for other keys | 1 |
| The first range's filter omits NULL | 0, because the expected rows use the same filter. `KeyRangesTest` catches it. |
| Rows of keys that move away end one version early | 0. `ResidentPolicyTest` now has a case for it. |

## Left to do

- Divide tables whose primary key lacks the shard key. A shard would still need the keys of all upserts, but could look them up in its own rows and drop the rest. Under `LATEST BY`, it must also know which row wins elsewhere.
- A shard that gains keys or an earlier floor loads everything again, not only what it lacks.
- The feed sends every shard the whole metadata of each commit, and the shard decodes it. Entries of other shards could stay encoded.
- Files from SQL statements, Parquet uploads and clients are not sliced.
- No run has had shards with their full 10 minutes of rows, or more than one sharded dataset at the real rate.
