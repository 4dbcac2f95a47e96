# Checking a history of large commits

## Problem

`lockstep chaos` committed at most six rows of four `BIGINT` columns at a time, and the differential test has one writer, no uploads and no faults.
The mechanisms of 0.5.0 start where both end: column-wise ingest, seal steps, outlier files, resident tables, deletion vectors and the cached analysis need thousands of rows, repeated dashboards, or both.

## Options

| Option | Verdict |
|---|---|
| Give the model of `chaos` all types and queries | It would become a second SQL engine. It only gained commits of 5,000 to 20,000 rows, so that its partitions and damaged disks meet those paths. |
| Add concurrent writers to the differential test | Its minimizer needs a deterministic history. It only gained uploads of 3,000 to 12,000 rows with edge values. |
| Compare answers while the cluster runs | A commit with an unknown outcome would stall the model, which also competes for the cores. |
| **Record seeds and digests, and replay the commits on plain DuckDB afterwards** | Built, as [`bin/test-history`](../testing/history/README.md). A history stores no input rows, and knows in advance which old versions a clone or restore needs. |

The TTL commits by itself, so the recorder polls the commit log. Its cutoff lies years from every row, so the model needs only the version.
A sum of doubles is exact in any order, because all values are quarters.

The first workload drew each query at random. A node chooses resident columns and a time floor from its last 128 scans, and would never have chosen a floor. Readers now repeat one dashboard for 30 s.

## The checker can fail

`test_history_checker.py` changes one event of a correct history for each check. Two bugs were also planted in one build, which ran for 45 s:

| Planted bug | Result |
|---|---|
| Resident rows give a `LATEST BY` tie to the earlier write | Caught, in 2 of 356 results |
| `count(*)` from metadata ignores a file's deletion vector | **Missed.** Probably the tables always had a pending delete or were resident, so that no count came from metadata. |

So the history is not shown to check counts from metadata.

## What is promised, and the verdicts

**No check found a violation.** The ids are those of the list of promises. The counts are checks: of eight histories together, and of one run of `chaos` at 69b00835.
The history checks clones, restores and the TTL as part of a table's contents.

| Promise | Check | Histories | `chaos` |
|---|---|---:|---:|
| A read sees one version of whole commits, on both ports; upserts, `LATEST BY`, deletes and DDL apply in order (B6, B7, C1-C3, T1, T2, LB1, LB2, Q2) | `SNAPSHOT_CONTENTS` | 6,732 | 11,345 |
| A materialized view equals its query (MV1, MV7) | `VIEW_CONTENTS` | 1,757 | 2,908 |
| A tenant sees only its rows (RP1) | `ROW_POLICY` | 3,362 | 2,658 |
| An old, pinned or tagged version keeps its rows (B12, C11) | `OLD_VERSION_CONTENTS` | 3,971 |  |
| A selector reads its version (C5) | `SELECTED_VERSION` | 2,537 | 1,345 |
| A read sees every acknowledged commit (B8, C4) | `FRESHNESS` | 8,390 | 4,110 |
| An outcome survives the loss of every node (B5, C23) | `DURABILITY` | 3,014 | 2,108 |
| A key has one outcome, in every input format (B10, C9, I9) | `SINGLE_OUTCOME` | 4,056 | 7,580 |
| Conflicts are refused (B11, T5) | `CONFLICT_REFUSAL` | 721 | 404 |
| Nothing else is (T8) | `NO_FALSE_CONFLICT` | 347 | 818 |
| An intent is resolved within 30 s (B9, C8) | `INTENT_RECOVERY` |  | 1,018 |
| A version in use does not expire (C11, C12) | `RETENTION` |  | 4,127 |
| No row expires early or returns (TL2) | `ROW_EXPIRY` |  | 1,545 |
| A clone has its source's rows (CL1, CL2) | `CLONE_CONTENTS` |  | 1,102 |
| A consumer loads each record once (SP2) | `STREAM_POSITION` |  | 4,232 |
| A timestamp selects one version (C6) | `TIMESTAMP_ORDER` |  | 313 |
| Faults cause only retryable errors (C20) | `DOCUMENTED_ERRORS` |  | 7,977 |

| Commit | Emphasis | Faults | Commits | Million rows |
|---|---|---:|---:|---:|
| a849419e | Defaults | 6 | 276 | 3.2 |
| 93b2ae15 | Up to 150,000 rows for an operation | 5 | 134 | 6.9 |
| 29066aa5 | Files of 256 KiB; at least 328 vectors and 1,568 resident scans | 5 | 587 | 0.8 |
| 37e04384 | Two nodes with heaps of 400 MB, only pauses | 7 | 280 | 2.7 |
| e5090117 | Files of 256 KiB | 5 | 587 | 0.7 |
| cdc4245c | The same. The final restart found a port in use, so `DURABILITY` was not checked. | 5 | 683 | 0.9 |
| 03e7774b | The `s3` profile, files of 8 MiB | 8 | 331 | 3.5 |
| 91738957 | At least 573 vectors, 924 resident scans and 191 fragments, of which 3 were repeated and 30 hedged | 5 | 540 | 0.6 |

All runs had four cores of a busy machine and lasted minutes, so they say nothing about latency or rare races. Only the last history had fragments.

`chaos` ran for 6 minutes at 6 commits and 8 pages a second, with 16 faults of 12 kinds, at least 53 vectors and 13,244 resident scans. An earlier run of 5 minutes at a5106862 also passed.
**Both were overloaded:** between faults, 444 of 1,147 commit requests and 503 of 1,024 failed with retryable errors, and the p99 was 49 s and 46 s.
Nine servers and the recorder shared the four cores, without the C2 compiler or a warm-up. The run of 30 minutes was not made.

That raised the suspicion of a regression. Both releases therefore ran at the same time on 14 cores each, for 150 s at the default rates, with seed 7 and 11 faults of four kinds. They fail alike, so the cores were the main cause.
Only the newer workload has large commits. Neither run had a violation.

| Between faults | `b2c60c28` | `8ad01d76`, with at least 135 vectors and 48,881 resident scans |
|---|--:|--:|
| Failed commit requests | 149 of 1,143 | 210 of 1,369 |
| Commit p99, s | 15.9 | 9.6 |
| Failed pages | 5 of 1,377 | 11 of 1,521 |

Another 150 s of `8ad01d76` on 16 cores, with `fragment-rows=2`, files of 4 MiB and 12 faults of six kinds, `duckdb-crash` among them, had 152 vectors and no violation. Between faults, 6 of 1,297 commit requests failed. `chaos` does not count fragments.

These are documented changes, and promise less than 0.4.0 did:

- `stats.file_count` drops to 0 once a table is resident, although it was the same "cached or not" (H3).
- An Iceberg export no longer starts the erasure of deleted rows, and its data files can hold their bytes (K6, M7).
- After an integer column becomes `DOUBLE`, a view's `a // b` has a fraction (Q3), and `diff` across that commit is refused (T20).

## Directed tests

Each mechanism was read when it landed, and then run as separate processes. Where 0.4.0 has the feature, it was the oracle; that found differences which no list of expected values had.

| Subject | Cases | Result |
|---|---|---|
| Arrow and Parquet: each type and edge value into each column type | 4,400 loads | Equal rows and error codes. Some messages differ in their position. |
| CSV, NDJSON and `COPY` with odd fields, quotes and line ends | 3,188 loads | Equal |
| Each type as key, lookup, clustering and `LATEST BY` column, also in tables of 114 columns | 84 tables, 5,040 queries | Equal |
| One statement shape with values of other scales and types, in random order, on both executors and ports | 5,700 statements | Six differences: the fixed `GROUP BY ALL`, and an error that is no longer raised |
| DML with an old base after one change: it conflicts, or equals its serial run | 41 shapes, 1,084 cases | Held in all 425 that committed |
| Imports, vectors, conversions, restores, diffs and PyIceberg against a model | 9,355 queries, 243 exports, 25 diffs | Held |
| Cold lookups through page indexes, with deletes and updates | 390 queries | Held |
| Aggregates of all types in fragments, with filters, joins, grouping sets, deletes and upserts | 640 queries, 393 on several nodes | Equal |
| Views beside a resident table with a floor, late rows and deletes of history | 7,382 queries | Held |

Four defects were found, all by reading first, and none by a history:

| Defect | Promise | Where two features met |
|---|---|---|
| A view of 0.4.0 kept partial aggregates with the earlier `round`, so a query of its table gave a sum of 804,003 instead of 801,003 | A view equals its query | DuckDB's upgrade, and stored results |
| After `ALTER COLUMN TYPE DOUBLE`, a file could be imported twice | An import is refused while its rows remain | A rewrite, and the origin of rows |
| A reused key replayed other rows if their ids were multiples of 2^64 divided by the golden ratio | Another request gets `IDEMPOTENCY_KEY_REUSED` | The fingerprint's multiplier, and users' hashed ids |
| A retry with an added nested column of NULLs was refused | A retry may differ in explicit NULLs | Two fingerprints in one format |

All four were fixed before the release, and their reproductions then passed.

A wrong guess: the first test of page indexes passed without reading one, because only a table with more rows than an eighth of the memory cache's bytes uses them. The fetched bytes showed it.

## Not covered

The history has no partitions, damaged caches, imports, Java client or Iceberg reader; `chaos` has all but the last. No run filled the budget of resident tables, so their eviction was not checked on real processes.
No table had more than a few million rows, and erasure deadlines were not waited for.
