# A method call on a whole row let a new column take a name inside a view

- Status: fixed
- Ids: atksql2-4
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of queries

**Symptom.** The view `SELECT s.to_json() ->> 'price' FROM (SELECT * FROM a JOIN b USING (k)) s` changed from `b.price` to NULL after `ALTER TABLE a ADD price INT`. The fixer found the same with `to_json(unnamed_subquery)`.

**Cause.** A regression of [the second comparison of plans](added-column-breaks-view-with-shared-name.md), which must not count for a view that reads a whole row. It recognized only a column reference to a written alias. The parser stores the receiver of a method call as the function's qualifier.

**Fix.** `StarPositions.mayReadWholeRow` also recognizes that qualifier, and DuckDB's alias of a subquery without one. Such a view fails until it is created again.

**Cost.** These forms can fail after a harmless column that another source already had, as `to_json(s)` does.

**Tests.** The last four cases of `ViewSignatureTest.failsIfANewColumnTakesANameInsideASubquery` failed without the fix.
