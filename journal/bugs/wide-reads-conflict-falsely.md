# Some reads cover a whole table, and conflict with unrelated rows

- Status: open for subqueries, catalog queries and some rollbacks; fixed for `year`, `time_bucket`, and rolled-back writes, duplicate keys and new tables
- Ids: K62
- Rank: 3
- Found by: the developers (models), in reviews and measurements

**Symptom.** A commit gets `CONFLICT` for a row that its result does not depend on, if its filter has a subquery. A catalog query without a scope likewise conflicts with unrelated DDL. So did a filter with `year` or `time_bucket`, and any rollback to a savepoint. No wrong commit is accepted.

**Cause.** A read is the scan's comparisons with constants. `TimeConversion` inverted only casts, `date_trunc` and changes of zone. An undone write leaves no keys, so a rollback covered every table that the transaction had used.

**Fix.**
- `year(column)`, its `extract` and `date_part` forms, and `time_bucket` with two arguments become exact ranges, as [the others do](time-filter-conflicts-falsely.md). A bucket with an origin, offset or zone still covers the table.
- A rollback of row changes records the bounds of their keys as a read. A duplicate key, the usual reason for a savepoint, records its keys and source rows, and an undone `CREATE TABLE` only its source rows.
  The whole tables still count after other undone DDL, and after other errors, which can arise before a statement has recorded its scans.

**Failed attempt.** An independent tester (a model), testing conflicts, broke the first form twice. `year` of a `TIMESTAMPTZ` is 44 for 44 BC, so that row was pruned, also from a `DELETE`; its filter now includes all earlier times.
And an undone write to a table without a key left no read of its schema, so it missed a concurrent `DROP COLUMN`.

**Not attempted.** An exact read of a subquery would have to run the statement again at each later version. For catalogs, see [their revalidation](../postgres-catalog-conflicts.md).

**Tests.** `TimeFilterTest` compares the ranges with DuckDB's evaluation. `ConflictModeTest` now expects the same verdict with rolled-back writes as without, and `ConflictLimitTest` a conflict for what they have read. Its `ignoresARowOutsideASubquery` is expected to fail. Three cases of `SavepointTest.readsOnly...` failed without the last fix.

**Cost.** DuckDB evaluates each new bucket width once.
