# Materialized views

## Problem

Every writer had to compute its rollups itself, and a 90-day report scanned every row: 2 s for 252 million rows on three cores.
A view must equal its query at every version, through late rows, upserts, deletes, imports and restores.

## Options

| Option | Cost | State |
|---|---|---|
| Maintenance in the commit | Upserts and deletes read no old rows today, and would have to. `min` cannot be retracted. Writers of one group conflict. | [Built later, and removed](view-maintenance.md) |
| A refresh in the background, plus a delta | An exact delta needs the old rows too | Not built |
| Partial aggregates per file | Fewer rows, but no fewer files | Built |

## Design

**Exactness does not depend on the acceleration.** The view is an ordinary view. Its table's schema gains a rollup, which is an index
that any aggregation may use, and a query of the view is one such aggregation. Whatever is missing, stale or unsupported falls back to rows.

- **A partial aggregate is part of its file's entry.** Time travel, restore, cleanup and erasure then needed only the ledger and the verifier to count one more
  location. The rollup's id is the hash of its bound definition, so a restored table or a re-created view finds its partials again.
- **Time keys are stored as buckets of the column,** not as the view's expression. The analysis that already memoized time functions (`TimeSteps`) gives the
  resolution at which any expression reads a timestamp. One divisibility test therefore covers coarser buckets, casts, `hour(t)` and time zones.
- **The rewrite replaces a scan by groups, and the calls by merges.** Uncovered rows enter as groups of one row. The first idea, to join after the aggregation on a dimension's
  primary key, was needless: a join on key columns repeats a group as often as it would each row, so any cardinality is exact.
- **A time range is rounded inward,** and the rest is read as rows. Without that, `now() - INTERVAL 90 DAY` would never match.
- **Key columns keep the table's column ids,** so a predicate delete on them applies to groups through the ordinary deletion vectors.
- **The choice is made per execution,** by estimated rows, because cached plans are shared between tables.

## Measurements

`./mvnw -pl engine/transaction -am test -Dquick -Dtest=RollupBenchmark -Dtest.heap=12g`, in one process with an in-memory store, on three cores of a machine at load average 35 to 55 of 32.
Two tables with the same rows take turns. One has an hourly and a daily view by tenant, with 200 skewed tenants. All answers were equal.

The reports read 252 million rows in 63 imported files in time order, and 32 uncompacted commits. Each cell has the medians of three rounds in ms, after one round of warm-up.
A round has only one to four runs of a slow query.

| 90-day report | Without views | With views | Worst ratio |
|---|--:|--:|--:|
| Fleet by day | 2,050, 2,011, 1,718 | 0.86, 1.41, 0.84 | 1,429 |
| The same from 07:23 | 1,550, 2,133, 1,796 | 5.4, 6.0, 5.2 | 285 |
| Region by week, with a join | 2,260, 2,214, 2,416 | 1.5, 1.5, 2.3 | 1,048 |
| One tenant by day | 959, 685, 666 | 0.55, 0.28, 0.28 | 1,735 |
| 10 seconds of rows, which no view fits | 0.282, 0.154, 0.279 | 0.309, 0.163, 0.308 | 0.91 |

Clustering by tenant would speed up the fourth report without views. Creating both views took 275 ms, and aggregating all files for both took 15 s.

Ingest is 3,200 appends of 500 JSON rows per round, with compaction after every 32. These are CPU seconds of the process in five rounds, after one of warm-up.

| Work | Without views | With two views | Ratio |
|---|--:|--:|--:|
| Commits | 6.51, 4.21, 3.97, 4.06, 3.89 | 6.33, 4.18, 4.12, 3.90, 3.86 | 0.96 to 1.04 |
| Compaction | 2.82, 2.70, 1.89, 2.86, 2.07 | 3.48, 3.26, 2.22, 3.61, 2.12 | 1.02 to 1.26 |

## What went wrong

- The first version aggregated all rows of a file, and waited for the rewrite after a delete. A delete of one vehicle overlaps every file, and a rewrite waits up to three days,
  so it would have cost every report its gain for that long. Partials now record an `applied_sequence`, and are rebuilt from live rows 128 times sooner.
- A view created over the PostgreSQL port with `avg` of a numeric was refused, because its stored SQL converts the quotient in a way that the Java executor lacked.
  Only the aggregation and what is below it now have to be supported.
- The model test found that `avg` of BIGINTs near 9e18 can differ from DuckDB's in the last bit. Rounding the sum to 64 bits first, as a long double would, did not remove that.
  That guess was right, but [a second cause](bugs/average-last-bit.md) in the test's model hid its effect.

## Not measured or built

- Cold reads. Each partial is an object of its own, so a cold node makes requests for each file. Partials that several files share would cut those.
- Partials of files that newer upserts overlap by bounds, as with random keys. They are read as rows.
- Partials for a statement that DuckDB runs and that names only the table. One that [names the view](view-choice.md) uses them.
- A change to the result of a scalar function must also change the ids of the rollups that call it, or stored partials keep the old results. Nothing does that yet.
