# `u.* IS NULL` in a select item gave one result for each column

- Status: fixed
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of the PostgreSQL port

**Symptom.** `SELECT count(*) FILTER (WHERE u.* IS NULL) ...` returned one count for each column of `u`. Release 0.3.0 refused it.

**Cause.** `u.*` was a whole row only before `)` or `ORDER`. Elsewhere it repeated the item for each column, as DuckDB's `COLUMNS` does.

**Fix.** Within an expression, `u.*` is the row, in every clause. `(u).*` expands only as a whole item. A row constructor with `u.*`, which PostgreSQL flattens, is refused.

**Tests.** Three cases of `NameResolutionTest.resolvesNamesAsPostgresDoes`, and `refusesToExpandAWholeRowWithinAValue`, failed without the fix.
