# What the fault tests cover

## Problem

`lockstep chaos` recorded HTTP requests and the Java client's commits. The PostgreSQL port, the Python client, imports, DuckDB as an executor,
selectors in SQL and `catalog restore` ran under no fault. The simulation had no deliberate bug for recovery, `absent` answers, the watermark,
a restore's incarnation or the feed.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Other clients | Each returns its result in the form of the HTTP API, so one model judges all | A checker for each client |
| A conflict on the PostgreSQL port | An event of its own, because it leaves the key unused | Recording it as a refusal, which a later commit of the key would contradict |
| A harmful input with a wrong outcome | A violation; the run continues | Ending the run, which lost the verdict on every other promise |
| Separate machines | Each follows one schedule from a common start time | A coordinator, which needs a remote shell that partitions cut off |
| The feed in the simulation | Its receiver moved to `core/commit`, without the transport | Simulating the RPC layer, whose threads are not deterministic |

## Defects found

| Input | Defect |
|---|---|
| Expired session token | The 400 of a HEAD has no error code, so imports failed with `INTERNAL`. |
| 10,000 tokens | Each creation listed all tokens in the catalog. |
| A missing file while the compactor moved | The previous compactor reported a failing table for 15 minutes. |
| A disconnect during DML | The cancellation deleted a file that was being staged, which was counted as a 500. |
| A full disk | `COPY` and imports fail with an internal error instead of `UNAVAILABLE`. Not yet fixed. |
| One huge list value | Forced collections took 58% of the DuckDB process's CPU time. Pausing between them cut the statement from 17.3 to 7.9 CPU seconds, in one run each. |

None was a wrong answer or a lost write. DuckDB's driver still builds a huge list in the child process before its size is checked.

## Wrong guesses

- An hour of the differential test once ended without a summary, and a leak was suspected. The whole machine ran out of memory at about that time. In two later hours
  the tester's memory was level. A node's live heap grew to 583 MB, of which 357 MB were its bounded cache.
- Eight differences looked like wrong answers. In each, plain DuckDB failed or was wrong: it skips an update between 0.0 and -0.0 (three), copies a fallible filter across
  a join (two), fails in its optimizer, fails in its index, or reports an overflowing constant that no result row needs.
  In a ninth, the tester sorted by a name that two result columns shared, and expected the wrong one.
- The first `node-wrong-secret` waited for `/health`. Such a node opens no port.
- A simulation on one worker ran on a platform thread, and spent about half of its time waking virtual threads.
- Checking only deletions caught a pin that was never written at seed 146 of 200. Checking the retention record catches it at seed 6.

## A run of every fault

`bin/lockstep chaos --dir D --duration 35m --seed 41 --python PYTHON` at commit `a52ff0b2` ran all 59 kinds of fault and reported **no violation**.

The run checked 34,356 committed and 5,584 refused keys, 4,463 imported files and 1,215 abandoned attempts under 90 faults.
Over HTTP, 200,529 statements ran in Java and 28,540 in DuckDB. 13,176 pages had their selector in a comment, and 5,332 in a setting.

| Client | Commit requests | Pages read |
|---|--:|--:|
| HTTP | 38,998 | 53,894 |
| PostgreSQL port | 12,915 | 18,346 |
| Java | 6,184 | 10,209 |
| Python | 4,046 | 10,194 |

| Promise | Checks | Violations |
|---|--:|--:|
| `DURABILITY` | 40,915 | 0 |
| `SNAPSHOT_CONTENTS` | 360,619 | 0 |
| `SELECTED_VERSION` | 21,285 | 0 |
| `TIMESTAMP_ORDER` | 11,033 | 0 |
| `FRESHNESS` | 99,893 | 0 |
| `INTENT_RECOVERY` | 13,862 | 0 |
| `SINGLE_OUTCOME` | 142,495 | 0 |
| `CONFLICT_REFUSAL` | 13,203 | 0 |
| `NO_FALSE_CONFLICT` | 8,876 | 0 |
| `RETENTION` | 112,261 | 0 |
| `DOCUMENTED_ERRORS` | 50,489 | 0 |
| `FAULT_CONTAINMENT` | 90 | 0 |
| `CLUSTER_HEALTH` | 93 | 0 |
| `COMPLETE_HISTORY` | 40,833 | 0 |

Clients send to a random node, including a dead or frozen one. "Failed" counts timeouts, lost connections and retryable errors, also those of retries.
Other jobs overloaded the 32-core AMD EPYC VM, so requests also failed between faults, and no times are given.
[The journal](cluster-runs.md#latency-under-faults) has times from separate machines.

| Fault | Count | Commits sent | Failed | Latest reads sent | Failed |
|---|--:|--:|--:|--:|--:|
| (no fault) | 0 | 10,449 | 1,011 | 10,322 | 689 |
| cache-corrupt | 1 | 78 | 0 | 90 | 0 |
| cache-disk-full | 2 | 446 | 77 | 361 | 9 |
| cache-truncate | 2 | 522 | 0 | 606 | 0 |
| catalog-damaged-log | 1 | 1,737 | 1,587 | 596 | 486 |
| catalog-disk-full | 1 | 1,904 | 1,310 | 783 | 408 |
| catalog-empty-disk | 1 | 49 | 0 | 74 | 0 |
| catalog-leader-kill | 1 | 200 | 0 | 201 | 0 |
| catalog-leader-pause | 2 | 454 | 0 | 500 | 0 |
| catalog-old-disk | 2 | 614 | 4 | 632 | 29 |
| catalog-one-way | 1 | 398 | 0 | 451 | 0 |
| catalog-partition | 1 | 129 | 5 | 130 | 10 |
| catalog-restore | 2 | 2,445 | 1,888 | 880 | 688 |
| compaction-large-strings | 1 | 501 | 0 | 535 | 0 |
| compaction-many-files | 1 | 1,833 | 0 | 1,945 | 0 |
| compaction-missing-file | 2 | 1,440 | 0 | 1,561 | 0 |
| duckdb-crash | 2 | 318 | 0 | 353 | 0 |
| duckdb-kill | 1 | 234 | 0 | 234 | 0 |
| duckdb-memory | 2 | 1,171 | 0 | 1,304 | 0 |
| duckdb-spill | 1 | 4,273 | 0 | 4,814 | 0 |
| every-role-kill | 2 | 1,102 | 297 | 959 | 227 |
| every-witness-kill | 2 | 270 | 7 | 285 | 35 |
| expanding-reads | 1 | 1,697 | 0 | 1,855 | 0 |
| long-delete-lists | 2 | 2,423 | 0 | 2,745 | 0 |
| long-views | 1 | 168 | 0 | 206 | 0 |
| many-prepared-statements | 2 | 1,598 | 0 | 1,752 | 1 |
| many-tokens | 2 | 2,924 | 26 | 3,089 | 62 |
| node-drain | 1 | 388 | 91 | 363 | 75 |
| node-empty-disk | 2 | 494 | 150 | 351 | 126 |
| node-kill | 2 | 1,220 | 347 | 1,076 | 295 |
| node-old-disk | 2 | 982 | 143 | 989 | 99 |
| node-partition | 2 | 513 | 22 | 468 | 56 |
| node-pause | 2 | 553 | 7 | 620 | 26 |
| node-wrong-secret | 2 | 1,400 | 406 | 1,159 | 306 |
| query-cancel | 1 | 689 | 0 | 733 | 0 |
| query-disconnect | 1 | 643 | 0 | 708 | 0 |
| query-heap | 1 | 1,480 | 0 | 1,596 | 0 |
| query-timeout | 1 | 573 | 0 | 596 | 0 |
| sequencer-drain | 1 | 422 | 106 | 386 | 79 |
| sequencer-kill | 1 | 612 | 168 | 539 | 141 |
| sequencer-one-way | 1 | 609 | 393 | 337 | 188 |
| sequencer-partial | 2 | 510 | 14 | 451 | 25 |
| sequencer-partition | 2 | 310 | 8 | 362 | 62 |
| sequencer-pause | 2 | 624 | 1 | 668 | 16 |
| store-503-burst | 1 | 46 | 0 | 64 | 0 |
| store-empty-disk | 2 | 531 | 0 | 582 | 10 |
| store-expired-token | 1 | 205 | 0 | 305 | 3 |
| store-kill | 2 | 538 | 0 | 589 | 0 |
| store-old-disk | 2 | 760 | 3 | 790 | 5 |
| store-one-way | 1 | 274 | 0 | 299 | 0 |
| store-outage-at-start | 2 | 2,554 | 1,163 | 1,417 | 334 |
| store-partition | 2 | 348 | 0 | 356 | 0 |
| store-pause | 1 | 68 | 0 | 66 | 0 |
| token-revocation | 2 | 1,466 | 0 | 1,531 | 0 |
| two-node-kill | 2 | 1,700 | 952 | 915 | 447 |
| upload-text | 1 | 2,078 | 791 | 1,090 | 412 |
| upload-wide-parquet | 1 | 432 | 0 | 442 | 0 |
| witness-kill | 2 | 968 | 170 | 778 | 151 |
| witness-partition | 1 | 560 | 265 | 259 | 155 |
| witness-pause | 2 | 1,052 | 360 | 791 | 273 |
