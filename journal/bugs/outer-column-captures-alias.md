# An outer column captures an alias in a view or in the source of a change

- Status: fixed
- Ids: review-1, review-2
- Rank: 1
- Found by: an independent tester (a model), testing the changes of release 0.3.0

## Symptom

A view with `row_number() OVER (...) AS rn ... QUALIFY rn = 1` gave other rows if the statement around it had a column `rn`. Joining two such views
doubled a sum, and a `DELETE` removed a row that it should keep. The source of `UPDATE ... FROM` and `DELETE ... USING` did the same with a column of the target.

## Cause

Views reached DuckDB as subqueries, and a change as `FROM target, source`. DuckDB lets a subquery see the tables to its left and those of outer queries.
In `QUALIFY` it prefers their columns to the subquery's aliases. In the select list, `WHERE`, `GROUP BY`, `HAVING`, `ORDER BY` and `DISTINCT ON`, the alias wins.

## Fix

A view with `QUALIFY` becomes a `NOT MATERIALIZED` CTE at the top of the statement: `HoistedViews` for both binders, and `ExpandedViews` for the templates
of the PostgreSQL port. The target of a change follows its source.

Hoisting every view was tried in DuckDB and not built: each CTE counts towards its depth limit, so a union of 1,000 views would fail.

## Test

`ViewScopeTest` compares seeded views with their copies, in queries and changes on both ports. It has an alias in each clause, so it also
notices if another version of DuckDB lets outer columns capture more. Both seeds fail on release 0.3.0.

## Cost

A statement with about 1,000 references to views with `QUALIFY` is refused. A source that names a column of its target is refused, as in DuckDB and PostgreSQL.
Speed was not measured; the Java executor inlines these CTEs.

## Stored results

Rows that a statement wrote or deleted by reading a view whose `QUALIFY` names an alias, if another table or view of the statement has a column with that name. Find such views with `SELECT * FROM information_schema.views WHERE view_definition ILIKE '%qualify%'`. The same holds for such a subquery in `UPDATE ... FROM` or `DELETE ... USING`, if the target has that column. Compute these tables again, and get deleted rows from a retained version or a backup.
