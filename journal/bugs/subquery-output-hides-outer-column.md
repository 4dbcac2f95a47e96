# A subquery could not read an outer column that has the name of its output

- Status: fixed
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of the PostgreSQL port

**Symptom.** `SELECT (SELECT id::text) FROM t` and `LATERAL (SELECT n + 1 AS n)` failed with `42000`.

**Cause.** DuckDB prefers an alias to an outer column. The translator qualified the column only after an explicit alias of an earlier item.

**Fix.** Every label of the select list counts. An item is read before its label is known, so the next pass qualifies its columns, as for `HAVING`.

**Cost.** One more pass for such a statement.

**Tests.** Three cases of `NameResolutionTest.resolvesNamesAsPostgresDoes` failed without the fix.
