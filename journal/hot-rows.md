# Hot rows, and small DML without DuckDB

## Problem

200 writers that each ran `UPDATE totals SET n = n + 1` on one of four rows every 2 s got 9.3 commits a second, with a median of 19 s. There were three causes:

1. An update read the published version, so a row took one commit per publication: 15 a second with the `s3` profile, or 60 for four rows.
2. A conflict was rerun under one lock per table and node, which it held until its publication.
3. Each execution took 13 or 14 requests to DuckDB, and 58 ms of CPU time.

Fixing only the last two would stop at 60 of the 100 commits a second.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Store increments as deltas, and add them when reading | Every scan, resident table, view, diff and export needs a new kind of entry, and an overflow would fail reads instead of the commit |
| The sequencer evaluates the statement | It would read rows and encode files in its serial section |
| Forward all commits of a row to one node, which chains them | Needs a second way to forward requests, also for the PostgreSQL port, and the sequencer must still accept a read of an unpublished commit |
| The refusal returns the winner's row, and the loser retries | No queue, but attempts grow with the square of the contenders |
| **The sequencer queues the writers of a row, and gives each its predecessor's row** | One more round trip. A row takes one commit per round trip instead of one per PUT. |

## Design

`RowExecutor` runs `INSERT ... VALUES`, with or without `ON CONFLICT`, and an `UPDATE` of one whole key. The stored row comes from an ordinary cached query. Values may be constants, columns, sums, `now()`, `coalesce`, `greatest` and `least`, all of the
column's type and without rounding. Anything else, and every error, goes to the general path, so that errors and casts are defined once. `RowStatementTest` compares the two.
*The plan cache could not evaluate the values:* it shares a plan only between compared constants, so `n + 5` and `n + 6` would each be planned by DuckDB.

A commit without a numeric base executes on its snapshot as before. Its last step locks all such rows in one request, so large uploads are outside the lock, and two commits cannot deadlock.
If a row has a newer value, `HotRows` applies the statements to that and replaces their file. The lock ends when the commit has its version, or after 250 ms.

Safety does not depend on the locks. The read is recorded as of the predecessor's version and epoch, and is checked against every later write as usual. Another epoch refuses it, because it can give that version to another commit.
That mark is in the stored change set: recovery rolls a dead writer's pack forward, and would otherwise commit `n + 2` although the predecessor was lost.

*Found in review:* commits that the sequencer had applied but not yet logged carried version 0, and would have counted as already seen.

## Results

Two nodes with the `s3` profile, on a machine with a load of 50 on 32 cores; single runs of 20 s. Each commit also appends an event, and the total equalled the events.

| Writers; commits/s offered | Before: commits/s; p50, ms | Now: commits/s; p50 / p99, ms |
|---|--:|--:|
| 31; 15.5, from a cold start | 4.0; 3,600 | 15.4; 79 / 2,161 |
| 200; 100, twice | 9.3; 19,000 | 99.3 and 99.4; 70 / 117 and 64 / 112 |

The earlier figures are from `b2c60c28`, not from alternating runs. The gains of the executor and of the locks were not measured apart.
On the PostgreSQL port, repeated statements of these forms make no request to DuckDB, instead of 13.

## Not covered

Tables with `LATEST BY`, JSON or nested columns, other expressions, and transactions of several statements on the PostgreSQL port take no lock, and still get one commit per row and publication.
So does a client that reads a row and upserts it on that base.
