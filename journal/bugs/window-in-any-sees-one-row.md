# A window inside `ANY(array)` sees one row

- Status: fixed
- Rank: 1
- Found by: an independent tester (a model), testing SQL on both ports

**Symptom.** `code <> ALL(array_agg(code) OVER (...))` was computed as if each window held only the current row, and a `DELETE` by that condition removed three rows instead of one. `count(*)` in the array was always 1.

**Cause.** The translator wrote `x = ANY(array)` as `x = ANY(SELECT unnest(array))`, which moves the call into a subquery of one row. DuckDB's own parser does the same, so HTTP had the bug too. DuckDB 1.5 refuses such a window; the bundled version evaluates it.

**Fix.** On the PostgreSQL port, an array with an aggregate or a window is computed in place, and compared in a lambda. Over HTTP, a window or `count(*)` there is refused, because the syntax tree no longer tells the two forms apart. A stored view with the old translation is refused likewise.

**Not chosen.** The lambda for every array: the subquery is hashed once, where the lambda compares each row with each element.

**Cost.** Over HTTP, write `list_contains`, or compute the list in a subquery.

**Tests.** The cases with `ANY` and `OVER` in `rewrites.sql`; `DuckDbDefectsTest.refusesAWindowOrRowCountInTheListOfAny`.
