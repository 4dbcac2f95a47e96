# `SUMMARIZE` refused a view with `QUALIFY`

- Status: fixed
- Ids: retest-answers-5
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of views and of the translator

**Symptom.** `SUMMARY with CTE not allowed`. No release had this bug.

**Cause.** `HoistedViews` put `WITH` directly before `SUMMARIZE`.

**Fix.** Such a statement becomes a subquery.

**Test.** `ViewScopeTest.summarizesAViewWithQualify`.

**Cost.** None.
