# DuckDB in child processes

## Problem

With DuckDB inside the node, one statement could end it:

| Statement | Effect at `a850cde` |
|---|---|
| `SELECT DISTINCT (1, [1]::INT[1])` | SIGSEGV |
| Eight nested `WITH a AS (DELETE ...)`, 221 bytes | 1.3 GB in the parser, which DuckDB's limit does not count |
| `list()` of 3.4 million structs | `OutOfMemoryError` while the value was converted |

The entry node then sent the statement to two more nodes. A list of refused shapes can never be complete.

## Options

| Option | Cost | Decision |
|---|---|---|
| A process for each running statement | 72 to 100 MiB each, and a start of 1.1 s (1.75 s on one core). The responsible statement is always known | Not built: a 4 GiB node could run about eight statements, and a slow reader holds one |
| One process | A user's crash ends every compaction and transaction | Not built |
| One each for planning, queries and writes | 20 to 160 µs per call; `SELECT 1` itself takes 160 µs | Chosen |

These times are from a shared machine at a load average of 14 to 30.

**Who is responsible?** The JVM's crash report names the faulting thread, but that identifies no statement in a parallel scan
or after a breach of memory. So each interrupted statement is repeated in a process that runs one at a time, and only a failure
there counts. The responsible statement runs twice: the crash above takes about 2 s to report.

**Quarantine isolates, and does not refuse.** Whether a shape crashes can depend on its literals and data, and tenants share shapes.

**Sessions.** Temporary tables die with the process. Their statements are replayed only if no row has been read since the first
of them, because a table made with `random()` or `LIMIT` could contradict what the caller has seen.

**Memory.** The node reads each child's resident size every 100 ms. Fixed limits for three processes, each with enough slack,
add up to 2.8 GB with the default `query-memory`, which does not fit 4 GiB beside the node. So they share 768 MiB of slack.

**Cancellation.** The driver's `cancel` does nothing once a result streams, so the child calls the native interrupt. That does not
reach the parser or a single function, such as `levenshtein` of two long strings, and the process then exits. The timeout counts
CPU time: by elapsed time, an overloaded node would restart the process and so create more work.

**Rows to DuckDB.** The plan was Arrow IPC. But an Arrow stream can be read once and has fixed columns, while DuckDB reads a source
several times and chooses columns after binding. The node instead writes DuckDB's own vector layout, which a table function copies.
The schema is in the SQL text, so a small scan costs one round trip more than `SELECT 1`.

In-memory tables and the result cache were deleted first. Neither had shown a gain ([optimization-gains.md](optimization-gains.md)).

## What went wrong

Counting bytes during the conversion bounded the memory of a huge list, but took 12 s to refuse 10 million elements.
Its length is now checked first.

A large scan first copied each row group to its own file. Writing eight files at once raised the node's CPU time from 50 to 240 ms
for 8 million rows. The guess that creating files dominates was also wrong: 32 row groups to a file still take 39 to 55 ms.
A profile spreads that over parsing and writing footers, reading the disk cache, and the rows of small files.

At a load average of 150 on 32 cores, with every query in DuckDB, most reads of a chaos run failed even between faults. The query process,
at niceness 5, waited for a core 19 times as long as it ran, against 7 times for the others. It also had 218 connections, because
a query connected before it waited for its permit; it now waits first. At a load average near 25, no read had failed.

## Cost against `a850cde`

CPU milliseconds per statement over HTTP, without JIT compilation; one node with four query threads. The load average was 50 to 200 on 32 cores,
so elapsed times were not comparable. Ranges are over up to three runs.

| Statement | `a850cde` | Node + child |
|---|--:|--:|
| A constant | 3.8 | 3.7 |
| Aggregate of 200 rows | 4.3-5.3 | 5.3-5.4 |
| Aggregate of 400,000 rows | 16-20 | 29-36 |
| Aggregate of 8 million rows, from Parquet copies | 138-142 | 181-192 |
| 100,000 rows as JSON | 179 | 238 |
| 400,000 rows as Arrow | 45-52 | 83-148 |

The target was 1.3 times the elapsed time. Scans of a few hundred thousand rows and Arrow exports missed it.

## Waiting, not copying

The guess was that copying rows through the socket cost too much, and that shared memory was the fix. A profile showed
the child idle for more than half of an export instead: it sent a part, waited for the node's answer, and only then computed
the next. Each turn wakes a poller, a carrier thread and the child.

The table has the ratio of elapsed time to `a850cde`, from `measure_fallback.py`, after each change in turn. The load
average was 160 to 320 on 32 cores, and the measurement had the higher priority. The two Arrow columns did not
gain from the third change, so its row shows their noise.

| Change | Aggregate of 400,000 rows | Of 8 million | 400,000 rows as Arrow | 8 million as Arrow |
|---|--:|--:|--:|--:|
| None | 1.41 | 1.29 | 2.27 | 2.73 |
| A transfer thread pulls one message ahead and sends up to four parts behind; 384 KiB messages | 1.07 | 1.40 | 1.22 | 1.44 |
| Parquet copies are reused for a minute, through hard links | | 0.92 | 1.38 | 1.76 |
| The window grows to 48 parts, and one thread runs consecutive exchanges | | | 1.41 | 1.43 |

Arrow exports still miss the target. One thread of the node encodes the child's input, receives its output and writes to
the client, so a pull waits behind the parts: in a wall-clock profile of the 400,000 rows the child waited 22% of its time
for input and 22% for the window. Not tried: a second socket for the pulls, and shared memory. The first run of a large
scan still pays for its copies.
