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
expression, such as `SELECT lower(name) FROM large`, falls back with `memory limit`.

## A slow reader

The reader's thread computes each batch, so a full socket stops the plan. The parked thread loses its core slot. The buffer
counts against the heap budget, which the boxed rows did not. A timeout or cancellation frees the plan without the reader.

A scan starts with the read-ahead of a full read, because a selective filter over a cold table needs it. When streaming starts,
it drops the decoded row groups beyond 32 MiB.
