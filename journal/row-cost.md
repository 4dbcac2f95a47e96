# The cost of a row

**Problem.** A row in a commit of 40,000 cost a node 4.2 to 4.8 µs of CPU time, merges included. Arrow was no cheaper than JSON, and allocated 2.3 KB a row. The target is 2.6 µs.

## The limit

A row of ten values arrives as 55 bytes, is stored as 21, and is encoded twice: by its commit and when it is sealed.

| Work | ns | Basis |
|---|--:|---|
| From the socket to column buffers | 20 | Three copies at 10 GB/s |
| Fingerprint | 10 | Four multiplications a value |
| Two sorts and gathers | 40 | Two radix passes, and 1 ns a value |
| Dictionaries and bit packing, twice | 25 | 1.2 ns a value |
| zstd, and its decoding | 250 | Six wide values at the measured 38 ns, and two at 11 |
| Checksums, MD5 and sockets for 46 bytes | 100 | MD5 at 600 MB/s |
| The commit itself | 35 | 1.3 ms |
| **All** | **480** | |

Half of the limit is zstd, and a fifth the store's protocol.

## Where the time went

One node with every duty took 6 Arrow commits a second of 40,000 rows in 20 tables, half of them events. async-profiler sampled 30 s after 40 s of warm-up.
All processes shared four cores of a busy machine. Figures are ns per row, from one run each.

| Work | `b2c60c28`, load average 41 | After the first two changes, load average 113 |
|---|--:|--:|
| Fingerprint | 740 | 130 |
| Reading and staging | 530 | 320 |
| Rewrites | 900 | 770 |
| JIT | 650 | 820 |
| The rest: sequencer, store client, collector, threads | 1,550 | 1,660 |
| **All** | 4,370 | 3,700 |

The JIT and the rest grew by an eighth, probably because the machine was busier.

## Changes

### A fingerprint by column

The fingerprint must not depend on batch boundaries, padding, dictionaries, integer widths or column order, because a restarted job encodes its rows again.

| Option | Estimate, ns a row | Result |
|---|--:|---|
| SHA-256 of the request's bytes | 30 | Depends on the encoding |
| The same bytes as before, without objects | 200 | 170 bytes a row, with timestamps as text |
| One SHA-256 for each column | 45 | Needs a canonical copy of each value |
| **For each column, the sum of the hashes of its values and their row indexes** | 15 | Chosen. It measured 35 under `telemetry`. |

The sum is no cryptographic hash. A fingerprint is compared only within one key of one principal, so a collision can only be made by the writer that it harms.
An outcome of formats 1 to 3 has the old fingerprint, which `ReplayMatcher` computes only after a mismatch. The Java client keeps it, because a node cannot recompute a client's digest.

Two mistakes were found by an independent test before any release:

- One mixing step instead of two looked sufficient. But the row multiplier is the constant of Fibonacci hashing, so ids that users derive with it collided: other rows were answered as a replay.
- Batches with a nested column kept the old hash. A retry that added a list column of NULLs was then refused.

### Exact buffers, in memory

A part above 1 MiB went to the disk, then through the pipeline for bulk loads, whose buffers hold 122,880 rows, and then to a scratch file that was read three times.
Up to 8 MiB now stay in memory, are copied in blocks into buffers of their size, and are uploaded from an array. These steps were not measured apart.

### One sort for commits and merges

Merges held a vector for each column with an object for each string, sorted by all digits of every column, and left string keys to DuckDB. They now hold the encoder's own buffers.
`RowOrder` sorts by the first column, and reads later columns and later bytes only within ties. For each range it merges the ascending runs or sorts by digits, whichever takes fewer passes.
In the large minor merges of the profiles above, sorting fell from 57 to 41 ns a row, and gathering from 59 to 35. Filling the buffers rose from about 12 to 45.

Under `telemetry`, whose tables declare no order, the seal still spent 187 ns on gathering: each value of a sorted row group was a cache miss. Commits of 2,048 rows or more
are therefore sorted at ingest, by the clustering, the primary key, or the column that queries or a row policy look up.
That adds 95 ns to the commit. In the seal, gathering fell from 187 to 24 ns, sorting from 52 to 28, and zstd from 133 to 107; a staged row shrank from 33.6 to 29.5 bytes. Each figure is from one profile.

### Encodings

zstd at level 1, on pages of 20,480 values in the order of tenant and time. Cells are ns to compress, ns to decompress, and bytes for each value.

| Column | Plain | Plain, level -5 | Plain, LZ4 | Byte stream split |
|---|---|---|---|---|
| Time | 36, 15, 2.7 | 21, 9, 5.1 | 16, 5, 4.7 | 10, 5, 2.5 |
| Id | 40, 17, 3.5 | 19, 8, 5.7 | 17, 3, 4.6 | 6, 4, 2.7 |
| Latitude | 38, 11, 5.1 | 17, 5, 7.0 | 20, 3, 6.8 | 13, 3, 6.5 |

- **Chosen: delta encoding without zstd for the integers of files that will be merged again.** Spark reads it only since Iceberg 1.10, so sealed files keep the plain encoding, and an export rewrites the others.
- Not built: byte stream split for doubles. It would save about 45 ns a row in each pass, but add 13% to bytes that the store's disks already limit.
- Dictionaries of close integers use a direct table, and an attempt ends after 1,024 entries if neither they nor 1,024 scattered later values repeat. That took the same merges from 73 to 42 ns a row.
  *Wrong guess:* that the first values suffice. A writer that cycles through 20,000 vehicles repeats none of them early, and lost its dictionary.
- *No gain:* copying the previous value when a string repeats. The branch is unpredictable. Merges encode each batch's dictionary once instead.

### CSV and COPY

One reader finds the fields of regular records in bytes, and parses common values without an object. It has no error of its own: on anything else the load starts again in the row reader.
`CsvColumnsTest` and `CopyColumnsTest` compare the two on 18,000 damaged inputs. A file that turns irregular near its end is read twice.

## Results

Each system took three Arrow commits of 40,000 rows a second for 65 s, and then for 40 s that were measured. Every table's totals were checked. The machine's load average varied from 110 to 170,
so the three ran at the same time on four cores, instead of alternately. ClickHouse is 26.7.2 as chDB 3.4.0, on a local disk without fsync.

| Per row, in three rounds | `b2c60c28` | `cdc4245c` | ClickHouse |
|---|--:|--:|--:|
| CPU time of the node, µs | 4.72, 5.22, 4.87 | **3.18, 3.39, 2.92** | 5.80, 6.80, 6.81 |
| The same without the JIT | 3.97, 4.40, 4.12 | 2.41, 2.55, 2.21 | |
| Its store and catalog, µs | 1.01, 1.18, 1.19 | 1.07, 1.13, 1.01 | |
| Allocation, KB | 2.7, 2.3, 2.8 | 1.3, 1.5, 1.2 | |
| Bytes that merges wrote | 35, 41, 45 | 26, 26, 22 | |
| Files of events at the end | 15, 9, 29 | 55, 52, 52 | 6, 5, 9 |

**The target of 2.6 µs is missed**, and the cost is six times the limit. The new build also [seals in one step](seal-steps.md), which merges less and leaves more commits waiting, so not all of the gain is from these changes.

`StagingBenchmark` parses, fingerprints and stages one input. Cells are the median of three runs in ns a row, before and after. The builds ran at different load averages of 80 to 200, so ratios below 1.3 are noise.

| Rows | Arrow | Parquet | CSV | NDJSON | JSON, after |
|--:|--:|--:|--:|--:|--:|
| 1,000 | 2,280; 860 | 710; 640 | 2,620; 740 | 980; 840 | 900 |
| 36,000 | 1,490; 450 | 460; 290 | 2,710; 550 | 1,150; 930 | 920 |
| 300,000 | 1,270; 480 | 380; 330 | 2,710; 620 | 1,020; 950 | 1,060 |

Arrow's decimals were still hashed as text then. Its runs of 40 rows had not left the JIT, and varied from 260 to 1,900 µs an input in both builds; the text formats took about 50.

| On a running node, µs a row in the last two of three rounds | Before | After |
|---|--:|--:|
| `COPY` of 36,000 CSV rows: the node without its JIT | 9.6, 11.6 | 2.8, 4.9 |
| The same with 100 rows | 242, 208 | 227, 205 |
| The Java client stages 36,000 rows of an Arrow file: the client | 1.8, 1.9 | 0.9, 0.9 |
| The same from Parquet | 1.2, 1.0 | 1.0, 1.0 |

The Kafka sink was not measured.

## What remains

- More than half of a row's cost is no longer in the row: the JIT, the collector, the store's client and the fixed cost of 20 tables.
- Each Arrow part is parsed twice, for about 110 ns a row under `telemetry`. For parts of 40 rows, JSON is still cheaper than Arrow.
- JSON rows keep their fingerprint by row, which is a quarter of their cost. The Kafka sink sends JSON rows.
- Binary `COPY`, and CSV with options or semicolons, are read by row. Inputs above one row group are not sorted.
