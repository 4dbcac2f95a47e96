# An aggregate in DuckDB missed the last rows of a large insert, once

- Status: open
- Rank: 1 until its trigger is known
- Found by: the differential test at `a27e189e`, seed 31000288, in one of 359 histories

**Symptom.** `max(seen)` over a `LEFT JOIN` with `GROUP BY`, on a table of over 2 million rows, gave `2024-05-03 11:54:38` instead of `13:19:58` for two groups. The statement had just given the right rows, and was wrong when it was repeated as a forced fallback. No error was reported.

**What is known.**
- The expected value is that of key 2,399,999, the last row of an insert of 800,000 rows. The result is that of key 2,397,439, as if the last 2,560 rows had not been read. At that size DuckDB reads the Parquet files itself.
- A node's DuckDB process ended with `SIGSEGV` in `libduckdb_java` at about that time, judging by the run's elapsed seconds. Whether it ran this statement is not known. Each of the two nodes logged one crash in the 30 minutes, both at offset `0x1cef977`, 31 s apart, and each a few seconds after large inserts like those of this history.
- The nodes had four cores and 1 GiB of heap each, shared with the tester, on a busy machine.

**Cause.** Unknown. The leads are a race or a use after free in DuckDB's scan or aggregate, which would also explain the crashes, and a statement that is repeated after a crash.

**Attempts to reproduce.** The seed passed when it ran alone. So did 8,785 runs of the statement in DuckDB, from three threads, on a table with the same large inserts. No fix was attempted.

**Test.** None yet, since the trigger is unknown. It showed in `bin/test-differential --first-seed 31000000 --seconds 1800`.
