# A plain union in a WITH RECURSIVE list rounds its rows

- Status: open
- Ids: sqltest-1, atksql2-1
- Rank: 2
- Found by: an independent tester (a model), testing SQL

**Symptom.** Over HTTP, beside a recursive CTE, a CTE with the union of an `INTEGER` and a `DECIMAL` has the total 11 instead of 12.05. A `TIMESTAMP` after a `DATE` loses its time. DuckDB does the same. Casting the first operand, or moving the union into a subquery, avoids it.

**Cause.** DuckDB parses every union at the top of such a CTE as a recursion, and casts the last operand to the types of the others. Only the PostgreSQL translator prevents that.

**Failed attempt.** `TableReferences` moved a union that does not read its own CTE into a subquery, which gave it the common type. An independent tester (a model), testing the fixes of queries, found that this type is text beside a string literal: the maximum of `SELECT 9 UNION ALL SELECT '10'` was `'9'`, and a date could no longer be incremented. Stored views changed too, so a PostgreSQL view above one could not be read after an upgrade. The change was undone before any release.

**Left to try.** Converting only the columns whose cast would round, which needs the bound types. Skipping unions with a string literal would miss other text and still round beside a label.

**Tests.** `CommonDecimalTypeTest.keepsTheLargestScaleInAPlainUnionBesideARecursion` is expected to fail. `castsAStringLiteralInAPlainUnionOfARecursiveList` failed with the attempt.
