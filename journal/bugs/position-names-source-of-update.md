# `#1` in `UPDATE ... FROM` named a column of the source

- Status: fixed
- Ids: none
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of views and of the translator

**Symptom.** `UPDATE t SET n = #1 FROM u` stored the first column of `u`. DuckDB stores that of `t`. No release had this bug.

**Cause.** The target had moved to the end of the generated `FROM` list, so that the source cannot see its columns.

**Fix.** `UPDATE ... FROM` and `DELETE ... USING` refuse a positional reference in `SET` and `WHERE`.

**Test.** `ViewScopeTest.refusesAPositionBesideTheSourceOfAChange`.

**Cost.** Such a statement must name its columns, also in subqueries.
