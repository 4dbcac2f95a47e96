# DESCRIBE gave a column fewer decimals than its rows had

- Status: fixed
- Ids: sqltest-4
- Rank: 3
- Found by: an independent tester (a model), testing SQL

**Symptom.** Over HTTP, `DESCRIBE` and `information_schema.columns` said `DECIMAL(38,2)` for a view or query whose result is `DECIMAL(38,5)`. No release has this.

**Cause.** The catalog described a view without [widening it](common-type-drops-decimals.md), and the plan of `DESCRIBE query` lacks the query.

**Fix.** The catalog widens the view. The probe replaces `DESCRIBE` with a selection of the same columns from the query. Signatures keep DuckDB's types, so stored ones stay valid.

**Cost.** One more plan for each described view with decimals, which is not cached: a repeated query of `information_schema.columns` over 500 such views takes 1.0 s instead of 0.05 s, unless it filters on `table_name` (atksql2-5, measured by an independent tester, a model). Describing what a query would be refused for is refused too.

**Test.** `CommonDecimalTypeTest.describesTheLargestScale` failed without the fix.
