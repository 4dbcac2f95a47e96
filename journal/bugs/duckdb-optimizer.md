# DuckDB's optimizer changes results

- Ids: executor-2, executor-6, transactions-4, reports-1, testreview-2, leads-3 (the NaN comparison)
- Rank: 1
- Status: fixed
- Finder: a group of independent testers (models), testing SQL answers, DML, public bug reports of other engines, and test changes

## Symptom

| Statement | Result | Pass |
|---|---|---|
| A join on `DISTINCT ON` over a large table | Rows that are not the latest | `join_filter_pushdown` |
| `date_trunc('hour', day) > c` on a DATE, also in DELETE | One more day | `expression_rewriter` |
| `-x >= 'NaN'` | Every row | `expression_rewriter` |
| `WHERE random() < 0.3` below a join | Sampled after the join | `filter_pullup` |
| `SELECT DISTINCT` over a filtered FULL JOIN | `INTERNAL` | `outer_join_simplification` with `join_elimination` |

## Cause

The nodes ran 43 or 44 of DuckDB's 46 passes. The differential tests could not see their defects: the reference ran the same passes, `ExecutorDifferentialTest` printed a
difference from the unoptimized plan and passed, and no test table was large enough for DuckDB's Parquet reader.

## Fix

`Instance` lists the passes that statements need, and disables all others, also those of a later DuckDB.

Without `expression_rewriter`, a join on `a = b OR (a IS NULL AND b IS NULL)` or on TPC-H query 19's condition compares all pairs: 2.8 s instead of 5 ms for 40,000 rows a side.
`ImpliedJoinKeys` adds the equality that all branches imply. Guarding the two known rules instead would have left about 30 others unchecked.

`filter_pushdown` must stay, and it moves random filters too: see [random-filter-moved.md](random-filter-moved.md).

Java imitated the rewrite of `avg` to `sum / count`. That pass is off, so the imitation is deleted.

Both differential tests now take their expected rows from DuckDB without its optimizer. `ExecutorDifferentialTest` compares fallbacks, treats every `INTERNAL` as a difference, and also runs each shape as a
forced fallback, as the source of DML, and through the Parquet reader.

## Failed attempts

`deliminator` was disabled at first. The binder consults it too, so the plans for Java changed, and `EXISTS` no longer pruned (`ColdQueryTest`). It stays on in the nodes, and is off in the references.

The reduced passes at first applied to the SQL deletes that format version 1 stored, too. `k * 1000000000 > 0` then overflowed, and rows that release 0.1.0 had deleted came back
(`StoredDeletesTest`). `LegacyMatchFunction` now evaluates them in its own database, with the earlier passes.

## Cost

Some fallbacks and DML are slower. Plain DuckDB on two threads of a busy machine, over 3 million rows of Parquet, with the old and new passes alternating (ms):

| Statement | Before | After |
|---|---|---|
| Filter and GROUP BY | 51, 36, 25 | 31, 39, 39 |
| Join with 10 keys, without the scan filter that Java derives for queries | 8, 9, 6 | 27, 42, 35 |
| `QUALIFY row_number() = 1` | 42, 57, 43 | 496, 556, 495 |

The last digit of some averages changes.
A tester found joins that compared all pairs of rows: see [joins-compare-all-pairs.md](joins-compare-all-pairs.md) and [unsimplified-join-condition.md](unsimplified-join-condition.md).

## Tests

These failed without the fix: `DuckDbDefectsTest.joinsOnlyTheRowsThatDistinctOnKeeps`, `comparesTheTruncatedHourOfADate`, `ordersANegatedNumberBeforeNan`, `samplesBeforeAJoin` and
`deduplicatesAFilteredFullJoin`, and `ExecutorDifferentialTest`. `findsTheJoinKeyInADisjunction` checks the plan. The reproductions hold.

`ExecutorDifferentialTest` at first found the old defects only through fixed templates, so it now also generates comparisons of calls and joins of selected rows. With `expression_rewriter` and
`join_filter_pushdown` enabled again and no template, seeds 1 to 3 each found the truncated date and the join on `DISTINCT ON`. With the fix, 12 new seeds (about 20 minutes) had no difference,
and neither had 24 new histories of the cluster differential (150 s).

The cluster differential now repeats each query as a forced fallback, grows a table beyond 2 million rows in every 32nd seed, and ends each history with `RewritableStatements`. Against `989b95bc`, it found the
truncated date in 6 of 30 seeds, and the join on `DISTINCT ON` in seeds 32 and 64. With the fix, 129 new histories (30 minutes) had no difference. One of 124 earlier ones showed a fault of the checker: its rule for a filter that DuckDB copies
across a join had needed the optimizer, which now runs once more, only to show that error. `ExecutorDifferentialTest` compares nested averages exactly; 6 new seeds (1 million executions) had no difference.
Seed 4200197 showed another fault of the checker: it did not allow the error of an overflowing `DECIMAL` constant that fails on a live row, if an empty join hid that row from the unoptimized plan.
