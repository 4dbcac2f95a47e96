# A join condition that needs simplification compares all pairs of rows

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

On two tables of 150,000 rows, each of these took under 0.3 s before the passes were reduced, and now exceeds a timeout of 6 s. None gives a wrong answer.

- `ON 'x' = 'all' OR a.k = b.k`, `ON a.k = b.k OR FALSE`, and a `CASE` on constants that picks the key.
- `ON NOT (a.k <> b.k)`, `ON NOT (a.k IS DISTINCT FROM b.k)` and `ON (a.k = b.k) = TRUE`.
- An OR whose branches share a range condition, or spell one column both with and without its table.
- A CTE that is a cross product, and that two readers filter.

`WHERE ts >= ''::TIMESTAMP OR '' = ''`, which a template with an empty variable produces, now reports the failing cast.

## Cause

`expression_rewriter` and `cte_filter_pusher` are off; see [duckdb-optimizer.md](duckdb-optimizer.md). `ImpliedJoinKeys` replaces only two of the former's rules.

## Fix

When a statement is bound for DuckDB, `ConditionSimplifier` evaluates the constant operands of each WHERE and ON condition, removes the branches that they decide, and spells the negated and wrapped equalities plainly.
A removed branch stays under `CASE WHEN false`, so its names are still checked. `ImpliedJoinKeys` also adds a range that all branches share.
Two forms remained: see [join-key-not-recognized.md](join-key-not-recognized.md) and [shared-cross-product-not-filtered.md](shared-cross-product-not-filtered.md).

## Failed attempts

None.

## Cost

Four more calls of DuckDB each time that such a statement is bound for it. On a busy machine, three runs of a fallback with two optional filters took 20 to 40 ms, and 20 ms with `989b95bc`.
A tester found that the branches of a simplified `CASE` are each cast to BOOLEAN, without their common type: mixing BIGINT and VARCHAR is accepted, and `THEN '0.4' ELSE n` is refused.
A statement of over 256 KiB is not simplified. The Java executor's plans are unchanged, except for the shared range.

## Tests

`JoinPlanTest.hashesAJoinWhoseConditionNeedsSimplification`, `sortsAJoinWhoseBranchesShareARange` and `ConstantOperandTest.skipsAFailingBranchBesideATrueOne` failed without the fix.
On a node, four of the joins took 0.10 to 0.27 s in DuckDB, and 0.13 to 0.18 s with `989b95bc`, in one run each.
