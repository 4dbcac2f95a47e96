# Some queries are refused for drivers that describe a statement first

- Status: open
- Ids: drivers-4
- Rank: 3
- Found by: an independent tester (a model), testing drivers of the PostgreSQL port

## Symptom

With asyncpg, pgx or lib/pq, a `LATERAL` subquery with `LIMIT $1`, `jsonb_array_elements($1)` and `percentile_cont(ARRAY[0.5, $1])` fail with class 42. psycopg, which sends the values first, gets the rows. The tester also saw it once each for `json_each($1)` and for `ts BETWEEN $1 AND $1 + interval '1 day'`.

## Cause

A Describe has DuckDB bind the translation with unbound parameters, where these forms need constants.

## Fix

Open. Once the types are known, a second translation could put a sample constant in the place of each parameter. A sample must be valid wherever the parameter occurs, and must not change the type of the result.

## Failed attempts

None.

## Tests

The three `describes` tests of `ParameterTypeTest` are expected failures.

## Cost

None yet.
