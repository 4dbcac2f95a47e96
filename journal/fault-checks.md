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
