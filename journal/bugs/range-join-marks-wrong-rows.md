# A range join with a further predicate invented unmatched rows and lost NULLs

- Status: fixed
- Ids: acore-1
- Rank: 1
- Found by: an independent tester (a model), testing DuckDB's operators against its later fixes

**Symptom.** `a LEFT JOIN b ON a.lo <= b.hi AND a.hi >= b.lo AND a.g <> b.g AND (a.c = b.c OR a.c IS NULL)` stored 20,527 rows instead of 20,279. A `SEMI JOIN` turned NULLs of its left side into other values, and an `ANTI JOIN` returned matched rows.
`MERGE` was affected too. The Java executor was right.

**Cause.** Three defects of DuckDB 2.0's inequality join, which runs for two inequalities without an equality. With a predicate that is no comparison of the two sides, it marks the wrong rows as matched (DuckDB's commits `4072e8facd9` and `9bfc45a9d48`), and resets validity masks that are in use (`896e9932939`). Release 2.0.1 has only the first fix.

**Fix.** A statement with such an outer, semi or anti join (`RangeJoins`) runs with the greatest `nested_loop_join_threshold`, so DuckDB compares all pairs. Inner joins and plain range joins keep their plans.
Of 208 statements that were compared under both settings, only explicit joins of that form differed. No subquery was planned as an inequality join that tracks matches.

**Rejected.** `merge_join_threshold` does not apply to semi and anti joins. The setting for all statements would make every range join quadratic.

**Cost.** In such a statement, every join without an equality is quadratic: 50 ms instead of 8 ms for 3,000 by 2,500 rows, and [a timeout for large tables](range-join-compares-all-pairs.md).

**Test.** `RangeJoinTest`.

**Stored results.** Rows written from a join without an equality: an outer join or a `MERGE` on two inequalities, a third comparison and another predicate, or a semi or anti join on two inequalities and another predicate.
