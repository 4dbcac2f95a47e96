# A join condition that needs simplification compares all pairs of rows

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the fixes of SQL answers
- Known issue: A join that DuckDB runs compares all pairs of rows, and can time out, if its key is inside a constant condition, as in `ON 'x' = 'all' OR a.k = b.k` or a `CASE` on constants, or is negated, as in `NOT (a.k <> b.k)`; write the plain `a.k = b.k`.

## Symptom

On two tables of 150,000 rows, each of these took under 0.3 s before the passes were reduced, and now exceeds a timeout of 6 s. None gives a wrong answer.

- `ON 'x' = 'all' OR a.k = b.k`, `ON a.k = b.k OR FALSE`, and a `CASE` on constants that picks the key.
- `ON NOT (a.k <> b.k)`, `ON NOT (a.k IS DISTINCT FROM b.k)` and `ON (a.k = b.k) = TRUE`.
- An OR whose branches share a range condition, or spell one column both with and without its table.
- A CTE that is a cross product, and that two readers filter.

`WHERE ts >= ''::TIMESTAMP OR '' = ''`, which a template with an empty variable produces, now reports the failing cast.

## Cause

`expression_rewriter` and `cte_filter_pusher` are off; see [bug-duckdb-optimizer.md](bug-duckdb-optimizer.md). `ImpliedJoinKeys` replaces only two of the former's rules.

## Fix

It needs constant conditions folded when a statement is bound, or a DuckDB whose rewriter keeps results.

## Failed attempts

None.

## Cost

None.

## Tests

`JoinPlanTest.hashesAJoinWithAConstantBranch` is expected to fail.
