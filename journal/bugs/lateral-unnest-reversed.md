# An aggregate over a lateral `unnest` saw its elements in reverse

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

`SELECT string_agg(e, '-') FROM t, unnest(string_to_array(tags, ',')) e` turned `a,b,c` into `c-b-a`. Commit `989b95bc` kept the order.

## Cause

[Fewer optimizer passes](duckdb-optimizer.md) left such a query as a hash join, which returns the matches of a row last first.

## Fix

`unnest_rewriter` is on again. On plain DuckDB, 6,000 generated queries with a lateral `unnest` returned the same rows with and without it.
SQL does not define this order, and after `LEFT JOIN LATERAL` or a lateral `generate_series` it still differs from PostgreSQL's, as in `989b95bc`.

## Failed attempts

None.

## Cost

None.

## Tests

`DuckDbDefectsTest.keepsTheOrderOfALateralUnnest` failed without the fix.
