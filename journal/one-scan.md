# One scan

## Problem

At `a850cde` a query could take five scan paths, with three copies of merge-on-read. Every split was fetched and pinned before
execution, so `LIMIT 10` made 3,570 requests, and nine stalled readers made dashboards fail. Footers shared a cache of constant size:
above about 180 large files, each warm query fetched them again.

## Method

Times are thread CPU on a shared 32-core machine with a load average of 35 to 200, so compare ratios only:

```sh
./mvnw -Dquick -pl engine/scan -am test -Dtest=ScanBenchmark   # Prints to target/surefire-reports
```

Counts of cold scans are from single runs of `lockstep bench` on two nodes with the `s3` profile. A scan is cold if it waits for
a data file or decodes 50,000 values. Requests for metadata are not counted.

## Decoder

| Option | Speed against boxed rows | Cost |
|---|--:|---|
| `ParquetDecoder`, boxed rows | 1 | |
| Hardwood 1.0.1 | 1.7 | One jar |
| trino-parquet 483 | 3.5 | 81 jars, 50 MB |
| **`VectorDecoder`**, on the existing page reader | 2.4 to 3.3 | About 300 lines |

The libraries were measured earlier, on other data (20 million rows of four columns), so only the ratios compare. The last row is for
120,000 rows of five columns, and includes packing and block bounds, which would come on top of either library: 4.5 to 5.2 ms against
11 to 16 ms. A file of 100 rows takes 20 to 27 µs against 27 to 36.

## Columns

Each column is one code per row, in the fewest whole bytes, with bounds per 64 and per 4,096 rows. Integers are their own codes. Doubles
have an order-preserving code that keeps the sign of zero and of NaN. A dictionary is sorted when a filter first needs it. So one
loop over ranges of codes serves every type, for filters and for predicate deletes.

| Scan of 500,000 clustered rows | CPU | Allocation |
|---|--:|--:|
| One tenant (500 rows), beside 32 to 48 small files and 4 to 6 deletes, with or without a key | 20 to 39 µs | 25 to 27 KB |
| Three columns of all rows | 3.1 to 5.2 ms | 66 KB |

| Change | Before | After |
|---|--:|--:|
| A bitmap instead of a binary search, for a list of 50 values | 4.8 to 5.6 ms | 1.6 to 2.3 ms |
| A branch-free loop over dense blocks, for one range | 2.1 to 2.9 ms | 1.7 to 2.0 ms |
| Enumerating full blocks without their masks | 3.2 to 4.1 ms | 3.1 to 4.4 ms: no gain, removed |
| Spare capacity in a batch, and slower growth of its row buffer | 38 to 40 KB | 25 to 27 KB |

## Deletion vectors

| Key of a memo | Verdict |
|---|---|
| The set of applied entries | Not built. Each compaction of small upserts replaces those entries, so every older segment would start again. |
| **The entry and the table's committed content version** | Maintenance changes no row, so the memo survives it. |

This is the one cache that is keyed by a version number. That is safe because published versions form one history. A transaction's tables
reuse the next version's numbers, so they start from the memo of their committed version and store none. `RandomScanTest` fails if that
rule is removed, if extension skips a recent index node, and if -0.0 differs from 0.0.

Keys are matched through a hash index per segment, from the side with fewer live rows. The first full scan of N segments whose key
ranges all overlap therefore costs N² / 2 probes of a segment. A selective scan avoids that by testing only its own rows.

## Caches

| Option | Verdict |
|---|---|
| LRU | At `a850cde`, cold scans raised the p99 of dashboards from 23 to 530 ms. |
| Caffeine's TinyLFU | Not built. It prefers old, frequently read files to new ones, and costs a lookup per column. |
| **S3-FIFO over slots that segments reference directly** | A warm read is one volatile load. |

Columns are heap arrays, so eviction needs no pins. Read-ahead writes to the disk cache and keeps nothing in memory.

Wrong guess: filling the first batch from many small files made `LIMIT` fetch 372 objects of a table of 1,500 files. It now makes fewer than 60 requests.

## Following commits

Replicas decode new files and extend deletion vectors in the background. Until a compaction's output is decoded, a scan reads the last prepared
entries plus the users' commits since, provided that all of those are on the node.

| Workload | Cold scans after about 20 s of warm-up |
|---|--:|
| `--scale 0.25` | 0 of 16,988 |
| `--heavy --scale 0.1` | 1 of 5,635 |
| `--workload dashboards --scale 0.1 --query-rate 300`, following only new files | 128 of 2,913 |
| The same, also decoding the older files of small tables | 19 of 2,917; 2 of 1,208 in the last 30 s |

Wrong guess: new files are not the main cause. With many statement shapes, each combination of row group, column and replica has
a first use, and those of rare datasets and tenants go on for minutes. The first row was measured before that change.
