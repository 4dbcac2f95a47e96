# Any new column broke a view with a star and `ORDER BY 1`

- Status: fixed
- Ids: retest-answers-2
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of views and of the translator

**Symptom.** `SELECT * FROM orders JOIN fees USING (id) ORDER BY 1` failed after `ADD COLUMN`. No release had this bug.

**Cause.** [`StarPositions`](view-changes-meaning-after-ddl.md) ignored the ordinal's value.

**Fix.** A source may gain or lose columns at its end, if it keeps at least as many as the highest position that the view uses, and no star omits columns.

**Tests.** `ViewSignatureTest.followsAChangeThatKeepsItsMeaning` and `failsIfADroppedColumnHadTheOrdinal`.

**Cost.** One more parse when such a view is bound after a change. Not measured.
