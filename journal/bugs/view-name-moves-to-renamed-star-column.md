# After DROP COLUMN, a name in a view moves to a column of `* RENAME`

- Status: fixed
- Ids: a lead beside atksql2-4
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of queries

**Symptom.** With a table `r (z, y)`, the view `SELECT z FROM (SELECT * RENAME (y AS z) FROM r)` returns `r.z`, the first of two columns of that name. After `DROP COLUMN z`, it returned `r.y` and did not fail.

**Cause.** `ViewColumns.Difference.renderStub` put a dropped column after the current ones. So the renamed column was the first `z` in both plans, and they were equal.

**Fix.** The stubs keep a dropped column before the columns that followed it. The plans then differ, and the view fails until it is created again.

**Test.** `ViewSignatureTest.failsIfARenamedStarColumnTakesTheNameOfADroppedColumn` failed without the fix.
