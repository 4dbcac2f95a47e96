# The cost of a commit

## Problem

A commit of 1,000 rows in 22 tables cost 26 ms of node CPU and 14 MB of allocation, maintenance included. The target is 10 ms. **It is not shown.**

## Method

Two nodes ran `lockstep bench --scale 0.25 --ramp --query-rate 20 --history-rows 200000 --preload-window 0s --long-query 0s --warm-up 45s --duration 25s`, once per build.
JFR sampled allocation and CPU time for 20 s, which is 500 commits. The 32 cores had a load average of 110 to 235, and the JIT had not finished. The CPU time of
unchanged code varied by 20% between runs, which exceeds every gain below, so only allocation is attributed.

A temporary single-threaded loop also parsed, fingerprinted and staged 22 JSON files of ten columns, a third of them keyed. All builds ran at the same time.

## Where the time goes

Before the changes, per commit:

| Work | CPU, ms | Allocation, MB |
|---|--:|--:|
| gRPC and the change feed | 6.4 | 1.6 |
| The request: JSON, predicates, Parquet | 5.6 | 3.7 |
| Compaction's rewrites | 5.1 | 3.8 |
| S3 client | 4.9 | 0.4 |
| Sequencer | 3.9 | 1.1 |
| Decoding on replicas | 2.1 | 0.7 |
| All Java threads | 33 | 12.3 |

The roofline is about 3 ms: 190 KB of JSON at 400 MB/s, 0.5 MB through zstd at 500 MB/s and back, 160 KB of MD5 and SHA-256, and some 30 socket operations.
The loop needs 2 ms for what took a node 3.2. The first guess, that boxing dominates, was wrong at this commit size. Most time is the fixed cost of files, calls and requests.
The largest single item is the AWS SDK's pipeline, of which signing and hashing are a quarter even with `--heavy`.

## Changes

| Build, cumulative | Request, MB | Rewrites, MB | Loop, 990 rows: ms; MB | Loop, 9,900 rows: ms; MB |
|---|--:|--:|--:|--:|
| Before | 3.72 | 3.77 | 1.7-2.5; 3.86 | 16-21; 16.7 |
| Compaction in column batches; one set of encoder buffers per row group | 2.78 | 3.01 | 1.6-2.3; 2.66 | 15-16; 13.9 |
| JSON into column buffers; packs assembled with one copy | 2.63 | 2.67 | 1.8-2.1; 2.35 | 18-19; 10.7 |
| [Embedded files](embedded-files.md); one encoding of the change set; pooled zstd contexts | 2.24 | 2.74 | 1.5-1.9; 2.26 | 14-17; 10.4 |

Compaction now sorts and encodes up to 8 MiB of values in the node. Above 100,000 values it used to send them to DuckDB, whose CPU time these profiles do not include.

With all changes and a second replica, a commit took 31 ms and 10.0 MB at 50 commits/s, at a load average of 57. That build also reads page headers without
parquet-java's validator, which formats an error message for every page. With `--heavy`, in one run each, the request fell from 17.5 to 11.4 MB and the whole commit from 36 to 31 MB.

## Second round

Two nodes ran 1x with `--query-rate 60 --ramp --history-rows 200000 --preload-window 0s --long-query 0s`, and async-profiler sampled both for 40 s. Each column is one run at a
load average of about 135, in which commits queued and were rarely attached. The second build also has changes to the sequencer, the feed and RPC.

| Per commit | `da11fde`, ms | MB | `a7d85eb8`, ms | MB |
|---|--:|--:|--:|--:|
| The request | about 3.7 | 3.1 | 2.4 | 1.7 |
| Compaction's rewrites | 3.7 | 3.0 | 1.6 | 1.4 |
| S3 client | 1.5 | 0.2 | 1.4 | 0.2 |
| All Java threads | 25 | 12.2 | 15 | 6.9 |
| Collector | 35 (ZGC, 4 GiB) | | 12 (G1, 3 GiB) | |

*Wrong guess:* that the collector's time follows allocation. Four fifths of ZGC's was marking, so it follows the metadata that stays in the caches.

### Each change alone

A loop staged and decoded `EncodingBenchmark`'s files of ten columns. The three builds ran at the same time. Figures are µs of CPU time per file, as the range of three runs.

| Build | Stage, 25 rows | Decode | Bytes | Stage, 500 rows | Decode | Bytes |
|---|--:|--:|--:|--:|--:|--:|
| Before | 38 | 26-29 | 3,201 | 515-564 | 154-165 | 16,203 |
| Numbers and timestamps parsed from bytes (stage); Thrift read from arrays (decode) | 27-31 | 9 | 3,201 | 421-498 | 142-152 | 16,203 |
| **Also delta encoding instead of zstd** | 25-28 | 9-10 | 2,433 | 351-394 | 66-81 | 14,991 |

Delta encoding is smaller as well as faster. Only packed files use it, because an Iceberg export rewrites those, and so no other reader has to support it.

A commit of 22 Arrow parts with 1,004 rows took 8.7 ms on its request's thread, and 2.4 ms once the parts stayed in memory and were loaded by column (one run of 1,600 commits each).
The same rows as JSON took 1.4 ms even before. **For small parts Arrow is still not the node's cheapest input:** each stream is parsed twice, and the fingerprint formats every timestamp.

The policies were reverted one at a time in `edcd455c`, on one node with `--datasets 1 --tables 40 --writers 30 --query-rate 40 --preload-window 120s`. The four runs were
simultaneous. The unchanged build's run failed, so the last row stands in for it. Differences below 20% are noise.

| Reverted | Request, ms | Compaction, ms | Queries, ms per commit | Files per query |
|---|--:|--:|--:|--:|
| Rounds at most every 5 s, from 32 entries instead of 16 | 2.5 | 2.5 | 1.4 | 5.0 |
| Old files rewritten apart from new rows | 2.6 | 2.3 | 1.4 | 4.1 |
| Delta encoding | 3.4 | 2.7 | 1.6 | 4.7 |
| Sort order inferred from commits | 2.5 | 2.1 | 1.6 | 4.8 |

So only delta encoding shows a clear gain here. On the overloaded machine, rounds were probably seconds apart anyway, and the rollups had only an hour of history.

### Heavy commits

`--heavy`, two nodes, 60 s of warm-up and 30 s measured, at raised priority on the same busy machine, one run each.

| Build | Scale | Commit p50 / p99, ms | PUTs per commit | Node cores |
|---|--:|--:|--:|--:|
| The writer stores a pack above 256 KiB, then the sequencer its own | 0.25 | 134 / 277 | 3.0 | 3.6 |
| That pack is sent twice (`e683b28e`); no timer for each socket read; faster JSON encoding in the generator | 0.25 | 126 / 355 | 3.6 | 3.1 |
| **Packs up to 768 KiB are attached** | 1 | 116 / 628 | 1.5 | 9.4 |

The generator itself stalled for 170 ms in the last run; the p99 of its other 10 s intervals was 236 to 328 ms. The timers cost 3 ms of CPU time per commit. Attaching sends
about 30 MB/s through the sequencer, and its cache of recent packs covers a shorter time.

Merges above 8 MiB now run in the node if they fit an eighth of its heap. That gain was not isolated: the runs before and after differed in scale, collector and priority.

## Third round

At the reference load two nodes took 40 ms per commit, and the target is 17. **These changes remove about 6 ms, so they do not reach it.**

```sh
bin/lockstep cluster up --dir D --store-profile s3 --catalog-nodes 1 --jvm-option=-Xmx6g
bin/lockstep bench --dir D --scale 0.5 --history-rows 300000 --preload-window 0s --ramp --query-rate 200 --warm-up 40s --duration 145s
```

All processes shared four cores with other work. After two minutes, async-profiler sampled both nodes: CPU time for 40 s, and then allocation for 15 s. `781fbe73` alternated
three times with that commit plus only these changes. In the second run of the latter, unchanged code was a fifth slower too.

| Per commit | Before, ms | After, ms | MB before; after | Estimated roofline, ms |
|---|--:|--:|--:|---|
| [PUTs](direct-puts.md) | 3.28, 3.16, 2.97 | 0.71, 0.75, 0.65 | 0.56; 0.11 | 0.5: 3.7 writes and reads, one hash of 100 KB |
| [JSON](row-scanner.md) | 0.99, 1.06, 1.04 | 0.53, 0.73, 0.53 | 0.32; 0.23 | 0.2: 190 KB at 1 GB/s |
| Fingerprint | 0.42, 0.43, 0.41 | 0.29, 0.34, 0.29 | 0.06; 0.04 | 0.12: SHA-256 of 170 KB |
| Conversion | 0.25, 0.28, 0.28 | 0.22, 0.31, 0.21 | 0.12; 0.12 | 0.05: 8,000 values |
| Parquet encoding | 0.58, 0.61, 0.59 | 0.39, 0.51, 0.43 | 0.59; 0.39 | 0.1: three passes |
| Rest of the request | 1.30, 1.36, 1.27 | 1.17, 1.46, 1.10 | 0.65; 0.59 | 0.2 |
| Compaction's rewrites | 2.38, 2.57, 2.39 | 1.80, 2.67, 1.95 | 1.97; 1.55 | [0.9](compaction-cost.md), with planning |
| Compaction's planning | 0.79, 0.90, 0.87 | 0.75, 1.04, 0.77 | 0.46; 0.44 | |
| Timers | 0.92, 1.04, 0.96 | 0.46, 0.62, 0.42 | | 0 |
| Parking and waking threads, event loops | 4.2, 4.3, 4.3 | 4.3, 4.8, 3.8 | | |
| Sequencer, following, queries | 11.4, 11.7, 11.4 | 10.8, 13.1, 10.0 | 4.6; 4.3 | |
| ZGC | 3.3, 4.4, 4.7 | 4.1, 4.5, 4.2 | | |
| JIT | 8.7, 7.3, 6.7 | 6.9, 9.4, 7.0 | | |
| **All** | 38.5, 39.2, 37.9 | 32.4, 40.3, 31.3 | 9.4; 7.9 | |
| Node cores over the whole run | 2.04, 2.08, 2.04 | 1.72, 1.84, 1.55 | | |

Each change is attributed by its stack frames, from the median of those runs:

| Change | ms | MB |
|---|--:|--:|
| Direct PUTs | 2.45 | 0.45 |
| Row scanner, and counting a body's elements by words | 0.5 | 0.1 |
| Waits for RPCs, the catalog and hedges use `LazyTimeouts`, which now polls for deadlines every 50 ms | 0.5 | |
| Bounds encoded and decoded without generated messages, in all components | 0.28 | 0.32 |
| Footers and page headers written without Thrift objects; word-wise dictionary hashes | 0.16 | 0.2 |
| Fingerprint in its own buffer | 0.13 | 0.02 |
| The encoder's own footers and headers read without Thrift's reader, on replicas and in compaction | 0.11 | 0.27 |
| Compaction: no measuring of strings for small row groups; a replica's lookup column cached for small merges, which made 0.64 RPCs per commit | Not isolated | |

Files, bounds and fingerprints have the same bytes as before; `RequestFingerprintsTest` holds a value of the earlier releases.

*Wrong guess:* that compaction costs 7 ms. Its own code takes 3.3; the earlier figure was that of a whole process, with its collector and feed.

### What remains

- No method has more than 3%. A commit starts 38 virtual threads, its share of queries included, and parks about as often.
- The intent's RPC and catalog write take about 0.15 ms in our code, plus their wake-ups. Invariant 4 requires them, and concurrent intents already share a transaction, so they stayed.
- Compaction lists the entries of every changed table four times every 5 s, for 0.3 ms. Totals in the manifest could replace that.
- Outputs with their own object are compressed with zstd on each rewrite, for 0.3 ms. The merge policy, and so write amplification, is unchanged.
- Not tried: handing a compaction's columns to the local replica, which decodes them again.
