# A range join with further conditions compares all pairs of rows

- Status: open
- Ids: alast-1
- Rank: 3
- Found by: an independent tester (a model), testing [the fix of range joins](range-join-marks-wrong-rows.md)

**Symptom.** `e LEFT JOIN n ON e.ip BETWEEN n.lo AND n.hi AND n.active AND n.kind = 'v4'` took 2 s on 200,000 by 150,000 rows, and over 25 s after that fix. So did an inner range join beside a join with a range and an equality.

**Cause.** The fix counted every term of the condition, and its setting applies to all joins of a statement.

**Fixed.** A term whose columns are all qualified with the side that is not preserved no longer counts, since DuckDB moves it below the join. A join with an equality of two qualified columns is exempt. `JoinPlanTest.sortsARangeJoinThatHasNoFurtherPredicate` shows both.

**Open.** The rule reads only the text, so unqualified columns still count. A join that really has the defect's form stays quadratic until DuckDB fixes it.

**Test.** `JoinPlanTest.sortsARangeJoinWithUnqualifiedFilters` is expected to fail.
