# An alias captures a column in GROUP BY, ORDER BY, DISTINCT ON or HAVING

- Ids: postgres-4, postgres-10, postgres-15
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

`date::date AS "Date"` grouped by the timestamp. `ORDER BY day::date` sorted by the output `day`. `HAVING duration / 60` divided an output `duration` again.

## Cause

The translator passed bare names on. DuckDB compares them without letter case, and prefers an alias in HAVING. A cast without an effect left a bare name.

## Fix

`KeyParser` resolves a bare key by PostgreSQL's rules, and writes a position where DuckDB would differ. An input column that an alias hides is qualified.
That takes a second pass, because the numeric rules recognize a grouped expression by its text in all clauses. A table whose name differs from a common
table's only in letter case is qualified. Other collisions of relations, or of inner and outer columns, are refused with `42702`.

## Failed attempts

At first the second pass also qualified a bare `ORDER BY x` that meant the output. The differential test found that.

## Cost

A statement with such a collision is translated once more; not measured. `sum(x) AS x ... HAVING x > 1` is now an error, as in PostgreSQL.

## Tests

Both methods of `NameResolutionTest` failed without the fix. The three reproductions hold. See also `names.sql` of the differential test.

An ORDER BY after a query in parentheses is still affected: see `postgres-parenthesized-query-order.md`.
