# Streamed results of the Java executor

## Problem

The Java executor boxed its whole result, discarded it above 16 MiB, and DuckDB ran the statement again. A sorted aggregate of
431,844 rows took 3.2 times plain DuckDB's time. Arrow output converted columns to rows and back.

The rerun also hid a property of the executor: about 60 checks in its functions give up on a *valid* value, such as `reverse` of
text that is not ASCII. DuckDB can take over only while no row has left the node.

## Options

| Option | Decision |
|---|---|
| Always stream, and report such a value as an error | Not built: a valid export would fail at its millionth row |
| Rerun in DuckDB, and skip the rows already sent by their hashes | Not built: 8 bytes of state per row, and floating-point digits, ties and `LIMIT` differ between the executors |
| Let DuckDB evaluate the one failed call on one batch | Not built: it needs a second, exact translation from expressions to SQL |
| Store the whole result on disk first | Not built: it reads a whole table for a client that stops early |
| **Stream once no remaining operator can need DuckDB** | Chosen |

The first 16 MiB are buffered as columns. A smaller result is complete when it is returned, so it holds no operator, and a slow
cursor over it has no timeout. Beyond that, `Operator.startStreaming` asks the unfinished operators. Its default is false, so a new
operator is safe. Scans, finished sorts and aggregates, comparisons, limits and most join probes agree.

Other plans stay buffered, up to the statement's memory limit. **One rerun remains:** a result above that limit with a fallible
expression, such as `SELECT lower(name) FROM large`, falls back with `large result`, usually after its first 16 MiB.

## A slow reader

The reader's thread computes each batch, so a full socket stops the plan. The parked thread loses its core slot. The buffer
counts against the heap budget, which the boxed rows did not. A timeout or cancellation frees the plan without the reader.

A scan starts with the read-ahead of a full read, because a selective filter over a cold table needs it. When streaming starts,
it drops the decoded row groups beyond 32 MiB.

## Leaving early, and DuckDB's threads

Row estimates from before the start are upper bounds, and would send selective dashboard queries to DuckDB. `MemoryForecast` instead extrapolates a sort,
a window, a join table or a buffered result from its scan's progress, from 1/64 of the limit on. Group tables do not grow linearly, and are not extrapolated.

After `memory limit` or too many join pairs, DuckDB uses its parallel instance, and Parquet copies from 125,000 rows on. The gain of these two changes was not
measured alone: the suites' queries that had fallen back now fit in Java.

An equality filter counts as a lookup only if its first eight row groups have at most 65,536 matches. A scan of 25 million rows with `status = 2` went from
3.2 to 1.5 times plain DuckDB's time, in one run each.

**DuckDB's rewrite of `row_number() <= n` stays off.** The pass is `top_n_window_elimination`. It changed none of 4,800 generated results, and took 39 to 73 ms instead of
186 to 291 ms for 4,000 partitions. But with 5 million partitions in 400 MB, `= 1` took 5.6 s instead of 3.8 s, and `<= 2` ran out of memory where the window spills.
Statements with that many partitions are the ones that reach DuckDB.

## Measurements

`testing/scripts/measure_results.py` alternates two one-node clusters on ten cores of a machine with a load average of 20 to 47. The table has eight columns.
Each cell has the medians of two runs in ms, `46219b9a` → new.

| Result | JSON | Arrow | PostgreSQL | `COPY` as CSV |
|---|---|---|---|---|
| 5,000 rows | 5.3, 7.4 → 6.4, 6.3 | 4.8, 4.4 → 2.1, 2.1 | 4.3, 5.3 → 3.9, 5.0 | 22, 15 → 23*, 5.8 |
| 430,000 sorted groups | 355, 459 → 240, 264 | 220, 282 → 135, 158 | 354, 385 → 252, 544 | 674, 744 → 553*, 250 |
| 400,000 rows | 803, 992 → 333, 359 | 141, 239 → 54, 72 | 1,066, 1,035 → 146, 262 | 1,166, 1,655 → 977*, 182 |
| 5 million rows | | 699, 804 → 660, 831 | | |

\* Streaming alone, which is all that the first run has. CSV was then the worst gap, so `COPY TO` now shares the parallel encoding of query results.

**A panel of 20 rows gained nothing.** It took 0.57 against 0.59 ms as JSON in the first run, and 0.93 against 0.83 ms on fresh nodes of a later build with other changes.
It allocates 94 against 92 KB, mostly for the buffers of its scan and expressions.

JSON is still sent only when it is complete, up to 64 MiB, so that a failure gets an error status. The PostgreSQL port and its forwarded queries box one row at a time.

## What went wrong

`SELECT *, upper(kind)` over 5 million rows, which DuckDB must run, took 1,420 ms as Arrow instead of 833 ms, because Java first filled its whole memory limit.
With the forecast it still took 1,698 against 930 ms. A plain parallel scan now skips DuckDB's spool, and a buffered result may have about 256 MiB.
Without the spool it took 2,135 against 1,552 ms on a busier machine, and with both changes 949 against 922 ms.
