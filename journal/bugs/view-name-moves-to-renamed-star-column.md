# After DROP COLUMN, a name in a view moves to a column of `* RENAME`

- Status: open
- Ids: a lead beside atksql2-4
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of queries

**Symptom.** With a table `r (z, y)`, the view `SELECT z FROM (SELECT * RENAME (y AS z) FROM r)` returns `r.z`, the first of two columns of that name. After `DROP COLUMN z`, it returns `r.y` and does not fail.

**Cause.** From reading the code: `ViewColumns.Difference.renderStub` puts a dropped column after the current ones. So the renamed column is the first `z` in both plans, and they are equal.

**Attempts.** None was built, for lack of time. Keeping a dropped column at its original index in the stubs should fix it, but changes the comparison for every view and needs wider tests.

**Test.** `ViewSignatureTest.failsIfARenamedStarColumnTakesTheNameOfADroppedColumn`, expected to fail.
