# A column beside `coalesce` of constants reads uninitialized memory

- Id: acore-2
- Status: fixed
- Rank: 1
- Found by: an independent tester (a model), testing the DuckDB fixes

## Symptom

`INSERT INTO totals SELECT sum(CASE WHEN n > coalesce($1, 0) THEN 1 ELSE 0 END) FROM f WHERE id % 10 = 0` on 3 million rows stored 204,263 instead of 149,247, on both ports.
Queries that fall back were wrong too. Other shapes gave `INTERNAL` or crashed the process. Release 0.3.0 has the defect.

## Cause

If a function has one dictionary argument and all others are foldable, `ExecuteFunctionState::TryExecuteDictionaryExpression` evaluates it once for each entry of the dictionary. It takes the other arguments for constant vectors.
`COALESCE`, and `TRY`, `CASE` or a function around it, return a flat vector with only the chunk's rows, which a filter makes fewer than the dictionary's entries.

DuckDB's constant folding normally hides that. It is part of `expression_rewriter`, which [is disabled](duckdb-optimizer.md). The binder still folds the arguments of many functions, but not those of comparisons,
`greatest`, `concat` or a list constructor.

## Fix

`DisabledFunctions` makes that function return false, as it does for a column without a dictionary. No setting does that. The class already did the same for
[clustered aggregation](duckdb-aggregate-missed-rows-once.md). Disassembly of both Linux libraries shows that both callers call the function, so it is not inlined.
Remove the patch once the driver has DuckDB's commit `462c79e2b6f`, which 2.0.1 lacks.

A rewrite of `COALESCE` was rejected without a trial: macros expand inside DuckDB, where no rewrite reaches them.

A search of DuckDB's source for `IsFoldable` and for unchecked uses of `ConstantVector` found no second such assumption. A script also called the scalar, aggregate and window functions and the macros that take common types, and
operators and frames, on a dictionary column, with the other arguments as literals and as `coalesce` or `CASE`. With the patch, 9,273 comparisons had no different result, and one binder error for an argument of the wrong type.
Without it, 12 functions differed before all four processes crashed.

## Cost

A function that cannot fail now runs for each row of a dictionary column. Plain DuckDB on one thread of a busy machine, over 5 million rows of Parquet, with the versions alternating (ms):

| Expression | Before | After |
|---|---|---|
| `sum(n * 2 + 1)` with `n > 500` | 36, 42, 49 | 37, 43, 35 |
| `s = 'text'` | 18, 23, 20 | 18, 24, 18 |
| `s LIKE '%text%'` | 16, 23, 25 | 17, 21, 17 |
| `GROUP BY lower(s)`, 50 values | 24, 36, 47 | 239, 344, 268 |
| `regexp_matches(s, 'pattern')` | 485, 637, 731 | 523, 603, 532 |
| `GROUP BY date_trunc('month', t)` | 708, 861, 1,023 | 738, 1,001, 701 |

The Java executor is not affected. The patch was run only on x86-64. For AArch64, its address and instructions were checked against the library. Other systems than Linux, which are not tested, keep the defect, and so does the plain DuckDB that tests use as a reference.

## Tests

`DictionaryExecutionTest`: 5 of its 12 expressions gave a wrong sum without the fix.

## Stored results

Results and writes that compared or combined a column with `coalesce` or `ifnull` of only constants and parameters, such as `n > coalesce($1, 0)`, in DuckDB. Recompute them.
