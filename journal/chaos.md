# Checking the guarantees from outside

## Problem

The engine's tests share its authors' assumptions, and the simulation replaces DuckDB, ZooKeeper and
the store. We needed a check of real processes that knows only the promises. The recorder and checker
were written from the design's promises, the API contract and the Java client, before reading any
server-side code.

## How to judge a history

| Option | Verdict |
|---|---|
| Search for a linearization | Not built. It is exponential in concurrency, and unnecessary here: the API returns each commit's version and each page's version. |
| Invariants only, such as equal totals in two tables | Not built. It cannot see a whole commit that is lost, or a wrong conflict decision. |
| Replay the commits in version order on a model | Chosen. Every statement has exactly one right answer. |

Replay needs every key's outcome, so the recorder looks up all keys at the end, and the checker
fails a history that lacks one. Overwrites and deletes could hide a lost or repeated commit before
anyone reads it, so each commit also appends to a ledger that is never changed. Pages are recorded as
a row count and checksum per statement; with that, nine minutes take about 38 MB. The cost is that a
violation does not show which row is wrong.

A refusal has no version. It is bounded instead: it came after its base, and before any commit that
was first sent after its response. It is false if no commit in that range conflicts.

Comparing times across recorders would check a little more freshness, but needs a bound on clock
skew. Each recorder already uses all nodes, so times are compared only within one.

## How to partition processes

TCP proxies at the advertised addresses cannot tell which process a connection comes from, and turn a
refused connection into an accepted one that closes. Network namespaces with `blackhole` rules drop
real packets, in one direction if asked. Inside a user namespace they need no privileges, and the
same namespace allows a small tmpfs to fill. The price is Linux only; `--no-namespaces` runs the
other 20 of the 29 fault kinds.

## What it found

The first run with all fault kinds (9 minutes, seed 2, 10,183 decided keys, 21,584 pages) had 278
violations, with two causes.

**Damaged local files: 159 wrong results and 113 non-retryable errors.** The cache checked a file
when a statement pinned it, and DuckDB, which verifies no checksums, read it later. The wrong result
was returned through every node. The errors were `INTERNAL`, `INVALID_SQL` and `INVALID_DATA`, the
last two blaming a valid request. Three changes followed:

- Size and modification time are checked again after each DuckDB task, including updates of
  in-memory tables. Cache files get a fixed old modification time, so that a write in the same clock
  tick is visible.
- Files of up to 1 MiB are verified against their checksum on every pin, and against the stored
  object's checksum when they are written. Before, silent damage could be served for a minute, as it
  still can for larger files. The cost of this was not measured.
- The fault itself was wrong in part. It matched every path containing `cache`, which included
  DuckDB's output files awaiting upload. Those are not copies of anything, so nothing can verify
  them. The fault now damages only cached copies, and the guarantees list the rest as a limit.

The history does not tell whether the wrong row came from a cached input or from an output file. With
all three changes, 100 s of only cache faults (about 194,000 hits on files) had no violation, and 42
commits got `UNAVAILABLE` because a file changed under them, so the gap in the cache was real.

**A refusal that was not final: 6 violations.** A Java-client commit whose table had been replaced got
`CONFLICT` from the node's own validation, which records no outcome, so the key then read `absent`.
That case now goes through the sequencer.

The first long run (seed 1) was stopped after 22 minutes, because a check of its first 20 showed two
more causes.

**Intents open for up to 57 s: 70 violations.** An intent's 10 s lease started again with each epoch,
and every catalog fault ends an epoch. Three faults in a row kept dead writers' keys pending. Single
faults stayed below 30 s. A sequencer now stores the ages of the leases that it inherited, and its
successor continues from them. A variant that recorded every lease overdue by 2.5 s, and so did not
restart the count at the first failover either, was written in parallel and dropped as a duplicate.
It kept the maximum at 17.8 s over the first 6 minutes of the same seed.

**Another refusal that was not final: 2 violations.** A Java-client commit with files of an outdated
schema, followed by SQL, failed while the node built the SQL's snapshot. That now gives
`ATTEMPT_DISCARDED`, which says truthfully that the key is unused.

**Two 20-minute runs at commit 68786fc: 7 and 41 violations, all of P5.** Seeds 1 and 2 ran at the same
time on an oversubscribed machine, and intents stayed pending for up to 43.3 s. Seed 1 checked 20,663
committed keys and 50,391 pages under 93 faults, and no other check failed. [failover.md](failover.md) has
the three causes that were found afterwards.

The cache faults have since regained their first breadth, and damage DuckDB's output again; see
[local-file-integrity.md](local-file-integrity.md).

**Two 30-minute runs with seed 1: 0 violations at b344767, then 9,722 at 2b2622f, all of P5.** The first, which
also had the checksums of local files, committed 29,427 keys and had a longest pending intent of 19.7 s. The second
committed 23,112 and reached 162.2 s: the cluster was overloaded for its first 15 minutes. Whether a code change or the
load of other jobs made the difference was not determined.

## A wrong first report

The longest gap between successful pages was first measured over all selectors, and was about 0.35 s
with a frozen catalog leader. Reads by exact version need no catalog, so they hid the outage. The report
now uses only reads of the latest version, which gives 2.6 s for the same history.
