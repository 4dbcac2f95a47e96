# Some reads cover a whole table, and conflict with unrelated rows

- Status: open
- Ids: K62
- Rank: 3
- Found by: the developers (models), in reviews and measurements

**Symptom.** A commit gets `CONFLICT` for a row that its result does not depend on. That takes a filter with `year`, `time_bucket` or a subquery, or a rollback to a savepoint. A catalog query without a scope likewise conflicts with unrelated DDL. No wrong commit is accepted.

**Cause.** A read is the scan's comparisons with constants. `TimeConversion` inverts only casts, `date_trunc` and changes of zone. An undone write leaves no keys, so `ReadTracker.widenReads` covers its table.

**Fix.** None was attempted. The two functions could be inverted as [the others are](time-filter-conflicts-falsely.md). An exact read of a subquery would have to run the statement again at each later version. For catalogs, see [their revalidation](../postgres-catalog-conflicts.md).

**Tests.** The four tests of `ConflictLimitTest` whose names start with `ignores` are expected to fail.
