# A Java executor on DuckDB's plan

## Problem

A warm dashboard query cost 6.3 ms of CPU for about 0.03 ms of relational work. DuckDB binds and optimizes even a prepared statement on every run.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Which plan | DuckDB's unoptimized plan, on empty stub tables | The optimized plan reads the stubs' statistics and the literals' values |
| Slots | Operands of comparisons and typed times, anywhere. If DuckDB refuses them, or a result type changes, only those in predicates; then only the clock | Only predicates: a time in `FILTER` or `CASE` would be planned on every run. One slot for equal literals: one string can have two types |
| Large results | Compute up to 16 MiB, then return it. Anything larger runs in DuckDB | Streaming: after the first row, an error can no longer fall back |
| Join order | As written, except to avoid a cross product. The build side is chosen at run time, and narrows the other scan | A cost-based order would make the cached plan depend on data. A join with over 20 million surplus pairs falls back |
| CTEs | Inlined if used once or a plain scan. Otherwise materialized, under the OR of its uses' filters | |
| Sliding frames | Aggregated anew for each row, up to a bound | Segment trees, which DuckDB has for the frames beyond that bound |

The rejected options were judged by reasoning, and were not built.

## Wrong guesses

- **The cache key had no table names, but the template in it did.** A test that counts plans showed one for each table.
  Datasets and tables are now renamed before the lookup, and comments are dropped.
- **`avg` divides in `long double`.** I reproduced that rounding, and TPC-H query 1 then differed in the last digit:
  DuckDB's optimizer sometimes rewrites `avg` to `sum / count`. Always using that quotient was wrong too; `a2e3ba0` follows its rule.
  The differential test rounds averages.
- **DuckDB's scan of one row has no column.** It has one, which shifts the references after it. The reader checks each reference's
  index and type, which exposed this as a fallback. The generator had no `SELECT` without `FROM`, and now has.
- **`approx_count_distinct` has 64 registers.** It has 1,024. The first differential run found this.
- **`split_part` is a function.** It is a macro over lists, so its Java implementation was never reached. A differential test that
  skips fallbacks cannot see that; counting fallbacks on a workload did.

## Speed

`./mvnw -Dquick -pl engine/query -am test -Dtest=ExecutorBenchmark` times whole statements over 500,000 rows, scan included.
The 32-core machine had a load average of 45 to 85, so compare the minima. Figures are minimum / median in ms, from single runs, side by side.

| Statement | Hash tables, `579a59b` | Dense index and other fast paths, `70661b4` | The same on four threads |
|---|--:|--:|--:|
| 20 rows, grouped and sorted | 0.011 / 0.025 | 0.013 / 0.022 | 0.010 / 0.021 |
| Group by an integer | 2.5 / 4.0 | 1.9 / 3.1 | 1.2 / 3.1 |
| By a string | 4.1 / 6.8 | 3.5 / 6.9 | 2.5 / 4.8 |
| By a minute and a string | 6.4 / 9.4 | 5.7 / 10.0 | 4.1 / 7.8 |
| By two integers, 10,000 groups | 6.1 / 8.1 | 3.3 / 5.4 | 5.2 / 9.5 |
| Join on two integers, then group | 11.7 / 14.2 | 5.8 / 9.6 | 5.4 / 10.3 |
| Semi join, then group | 8.4 / 13.0 | 4.7 / 6.5 | 3.2 / 6.6 |
| Latest row per key | 14.8 / 27.0 | 12.0 / 17.3 | 12.1 / 21.7 |
| `lag` over all rows | 58 / 142 | 68 / 97 | 53 / 100 |

A later run had the join at 8.9 / 14.1. The fast paths were not timed one by one. Workers cut the calling thread's CPU time to about a third, but
this machine had no idle core, so their gain in latency is not established, and with many groups they lost.

`count(DISTINCT)` of 500,000 random longs took at least 38 ms with the general key table, and 37 with a table of bare values: both miss the cache on every row.
Appending to 128 partitions, and removing duplicates in each, took 6.5 and 7.8 ms, against 25 and 30 for the bare table in two alternating runs.

## Correctness

`ExecutorDifferentialTest` compares generated statements with plain DuckDB at six versions of four tables with pending upserts and deletes.
`bin/test-executor` runs it for long. A result from DuckDB costs about 9 ms, and an execution in Java about 0.5. So the same rows are stored
in 20 file layouts, which differ in order, files and pending changes, and **one result from DuckDB checks 20 executions**.
Fingerprints of DuckDB's results are kept for later builds. After a shape's first 12 runs, DuckDB runs it without its optimizer.

| Build | Executions in Java | Shapes, summed over seeds | Different results | Error in DuckDB only |
|---|--:|--:|--:|--:|
| `42890e00` before its last rebase. Its executor is that of `cece241d`; its scan is older. | 10,749,131 | 12,321 | 0 | 6 |
| `cece241d`, on mostly the same seeds | 5,536,589 | 5,970 | 0 | 3 |

In the last column, DuckDB reports an error for a row that the Java plan never evaluates. Each seed repeats 13 fixed shapes.
`ExpressionDifferentialTest` fails if a function of the closed list is never compared. When that check was added, 26 were not.

I planted 20 bugs, one at a time, and ran one round for each.

| Outcome | Bugs |
|---|---|
| Caught by generated statements (14) | NULL keys match; hashes are not verified; -0.0 hashes apart; `IN` ignores a NULL; `NOT IN` as an anti join; `WHERE` pushed into the optional side; `ON` pushed into the preserved side; a dynamic filter on the preserved side; top-N drops ties; a filter below a window; below a rollup; `IS NULL` makes a join inner; a wrong quantile rank; an untyped number slot |
| Survived, and are caught since a fixed statement was added for each (5) | An exclusive dynamic range; top-N drops `NULLS FIRST`; a sum wraps; an exclusive `RANGE` end; a CTE's filters joined with AND |
| Caught only by `KeyTableTest` (1) | An off-by-one bound of the dense index |

After the changes in [executor-kernels.md](executor-kernels.md), I planted 12 more.

| Outcome | Bugs |
|---|---|
| Caught by one short round (9) | The dense index has an off-by-one bound, takes NULL for its minimum, or ignores a column; a stale dictionary translation; an exclusive code range; an outer join pairs with the first row; `CASE` keeps its default's NULL; a distinct count ignores the group; a sum adds NULL rows |
| Caught by a dedicated test (3) | `hour` is memoized per day; a run of rows spans skipped blocks; a worker's counts are lost. The tests for the last two were added after they survived |
