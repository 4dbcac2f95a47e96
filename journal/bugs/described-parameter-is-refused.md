# Some queries were refused for drivers that describe a statement first

- Status: fixed
- Ids: drivers-4
- Rank: 3
- Found by: an independent tester (a model), testing drivers of the PostgreSQL port

## Symptom

With asyncpg, pgx or lib/pq, a `LATERAL` subquery with `LIMIT $1`, `jsonb_array_elements($1)` and `percentile_cont(ARRAY[0.5, $1])` failed with class 42. psycopg, which sends the values first, got the rows.

## Cause

A Describe has DuckDB bind the translation with unbound parameters, where these forms need constants.

## Fix

If that fails, the statement is translated again with 1 for each number and `[]` for each JSON value, in the types that the first translation inferred. A statement that is invalid anyway gets the error of this second form.

## Failed attempts

None.

## Cost

A second translation, only where the Describe failed before.

## Tests

The three `describes` tests of `ParameterTypeTest`, and five cases of `describesAParameterThatMustBeConstant`, failed without the fix.
