# Conflict detection

## Problem

Dozens of writers share a hot table. A commit with a numeric base must be refused if a later commit
changed what it read, and for no other reason. The decision belongs in the sequencer's serial section,
which cannot afford to read data files.

All figures come from one process on the in-memory store and catalog, on a 32-core machine with a
load average of 120 to 170 from other work. Conflict counts do not depend on that load; times and
execution counts do, and are only good for comparing options.

## Where to decide

Each workload has 150 commits to one table, each with a base ten commits old. The true conflicts were
computed from the generated values. The table gives the commits that each option refuses.

| Workload | True | Per table | Bounds | Bounds and key hashes | Then reading rows |
|---|---|---|---|---|---|
| Upsert 50 random keys of 500,000 | 11 | 150 | 150 | 11 | 11 |
| Overwrite `customer IN` 4 of 5,000 | 2 | 150 | 2 | 2 | 2 |
| Overwrite `customer IN` 40 of 500,000 | 4 | 150 | 150 | 150 | 4 |

Per table refuses everything by construction. Bounds are useless for random keys, because any two
batches span nearly the whole range; they decide the second workload only because a column with at
most 16 distinct values stores them. No amount of metadata decides the third.

So there are two stages. The sequencer screens with bounds and 32-bit key hashes, and can only rule a
conflict out. What is left goes back to the writer, which reads rows and submits again; the sequencer
then screens only the versions since. Proofs of a conflict from bounds came later; see
commit-latency.md.

## What the exact check reads

A commit conflicts if it added a covered row or removed one. Added rows are in its files. Removed rows
are not: an upsert or a tombstone does not say what it replaced. The direct way is to scan the table as
it was before each intervening commit. One scan is enough, though: the first conflicting commit removed
a row that no earlier commit had touched, so that row is still there at the validated version. The same
argument covers an upsert that moves a row out of a predicate.

The first implementation passed every entry of an undecided commit to the check. An overwrite is a
tombstone plus a file, so an undecided file pulled in a tombstone that the screen had already ruled
out, and that forced the scan of the old version with all its uncompacted tombstones. The median check
of the third workload took 557 ms. Screening each entry by itself brought it to 23 ms (one run each, on
different random values).

## Binding predicates

An overwrite's `where` is on the commit path, and its literals change with every commit. Binding a
conjunction of three comparisons through DuckDB took a median of 8 to 23 ms in four alternating rounds;
parsing it in Java took 12 to 22 µs. The Java parser accepts only comparisons whose literal is exactly
a value of the column's type, and leaves everything else, errors included, to DuckDB.

A stored predicate is never evaluated at commit time, so one that raises an error on some row would
make the table unreadable. Evaluating it once first would make the cost of a delete depend on the
table's size, and would still miss rows that commit in between. Predicates run under `TRY` instead.

## Hot rows

SQL without a numeric base executes again after a conflict, and only one contender can win each round.
32 clients each incremented one counter once, in three alternating rounds. No increment was lost.

| Re-executions wait in | Executions for 32 increments | Seconds |
|---|---|---|
| No queue (the sequencer's reservations only) | 204, 193, 208 | 15.4, 16.2, 13.5 |
| One queue on each of 4 nodes | 115, 104, 111 | 8.2, 9.0, 9.4 |
| One queue | 63, 63, 63 | 6.1, 6.1, 4.7 |

Reservations alone guarantee progress, but every wasted execution costs a PUT and an intent, so each
node also queues its re-executions by table. First executions do not queue: most never conflict.

## Reservation convoy

A fault run on 25 machines, at 40 commits/s on 4 datasets, had a metastable failure. Commit p50 was
0.3 s before a 15 s partition. It then stayed at 3.5 s or more for 15 minutes, also with no fault
active, and about 45% of the sends timed out.

Every request reserved its tables from its third round on, so a backlog kept them reserved permanently.
Every write then waited for the maximum deferral of 3 s. That made it stale, and when its deferral
ended it invalidated the current holder. Reservations delayed all writers and protected none.

Contention needs no reservation for throughput, because one contender wins each round. Reservations
only provide fairness, so they can be rare. A younger key now cannot reserve a table during an older
key's reservation, or during a cooldown of three times its duration. Older keys are exempt, so the
oldest cannot starve. The duration doubles with each reservation granted, not with each round.

The reproduction is `cluster up --nodes 4 --catalog-nodes 1 --store-profile s3 --retention 20s` and
`chaos record --commit-rate 40 --read-rate 2`, with `SIGSTOP` to all nodes for 15 s. Cells give the p50
of successful sends in ms, and the share of sends without a response, by time since `SIGCONT`.

| Build and run | Before the pause | 5 to 10 s | 30 to 45 s | 60 to 75 s |
|---|---|---|---|---|
| No cooldown, 1 | 10,768, 32% | 3,065, 12% | 3,906, 25% | Load had ended |
| No cooldown, 2 | 3,451, 28% | 3,408, 18% | 3,135, 26% | 2,520, 24% |
| No cooldown, 3 | 4,564, 23% | 3,235, 12% | 3,535, 37% | 3,546, 34% |
| Cooldown, 1 | 2,266, 5% | 5,271, 8% | 257, 0% | Load had ended |
| Cooldown, 2 | 110, 0% | 163, 0% | 104, 0% | 115, 0% |
| Cooldown, 3 | 2,485, 5% | 3,139, 21% | 641, 9% | 254, 0% |

The 32-core machine was shared, at load averages above 50. Without the cooldown, the cold start alone
caused the convoy in all three runs, and it lasted until the load ended. With it, every run recovered:
in 5 to 10 s from a steady state, and in 30 to 60 s when a backlog from the cold start was still there.
No run had a violation. The cooldown builds include the timeout change below. Other cooldown factors,
and exempting recovery from deferral, were not measured.

### Pending intents

The same fault run had 131 `INTENT_RECOVERY` violations on 50 keys, up to 58 s after the client's last
send. All 50 keys ended as `absent`, and 41 of them incremented a hot row.

| Seconds into the run | State | Violations |
|---|---|---|
| 231 to 240 | Convoy, after a power loss of all sequencers | 8 |
| 240 to 266 | Power loss of all catalog members, and the 6 s for renewals after it | 22 |
| 266 to 280 | Convoy | 57 |
| 280 to 312 | Power loss of all stores, and 15 s after it | 34 |
| After 312 | Convoy | 10 |

Recovery resumed promptly: the oldest intents were gone within about 6 s of the end of either outage.
The history has no node logs, so the cause of the other violations is inferred from the code: nodes
kept re-executing requests whose clients had timed out after 20 s. The 30 s retry timeout started only
after the first attempt, however long that had waited, and one more attempt ran after it. The timeout
now includes the first attempt's waits, and no attempt starts after it. The first execution is
excluded, so that a long statement can execute again.

That was not enough; [failover.md](failover.md#whose-life-a-lease-measures) has the fix.

## Schemas

Resolving names at the base version would cost a cold node several sequential GETs per commit. Row
operations use a cached table id and schema instead, which the sequencer checks. That check is not
enough by itself: if the table was replaced after the base and the cache already holds the
replacement, the ids match and a conflict is missed. A cache entry is therefore used only if it was
observed at or before the base.

A dropped table leaves no trace in later versions, so the sequencer cannot name the version that
conflicts. The writer finds it by bisecting the versions since its base.

## Definitions

A commit also depends on the names, views and schemas that it looked up. The options were compared by
reasoning; none was timed.

| Option | Consequence |
|---|---|
| One DDL counter for the warehouse or dataset | Any DDL refuses unrelated SQL, and the root needs a new field. |
| Scan the commits since the base | The cost grows with the commit rate, although nearly all commits change only rows. |
| Compare a digest of each definition's value (chosen) | The cost grows with the definitions read. A change that is undone is no conflict, which is still serializable. |

The snapshot reports each lookup to the workspace, so the binder, `information_schema` and `pg_catalog` need
no tracking code of their own. Resolving a name and reading an exact schema are separate definitions. A write
only resolves its target, so ingest survives ADD COLUMN.

The Java client sends the text of its queries with the commit, and the node binds them again. The alternative,
a read token in each query response, would save that binding, but must pass through forwarded pages, Arrow streams
and errors. Binding again gives `now()` another value, so a volatile query covers its whole tables.

## Wrong guesses

- I assumed that an added column never invalidates a read. `CREATE OR REPLACE TABLE t AS SELECT * FROM t`
  then dropped a column that a concurrent commit had added.
- The log of a table follows its content version, and I assumed that a rename could be detected by
  comparing ids. Renaming a table and renaming it back defeats that. A rename now advances the content
  version.
- An UPDATE of a table without a key is a tombstone plus the new rows. `SET x = unnest([1, 2])` is
  invalid in an UPDATE but valid in the SELECT that it becomes, and would have duplicated rows. The
  row count is now checked against the predicate.
- A client's files for an outdated schema were refused by the node, which left a `CONFLICT` that was
  not final for its key. They now go to the sequencer under the ids that they were written for.
- ON CONFLICT picked one input row per key with `QUALIFY row_number() ... = 1`. Of 70 random histories,
  the model test failed one (seed 321): that query returned `0.0` for `-0.0`. Rows are now picked by
  `rowid`.
