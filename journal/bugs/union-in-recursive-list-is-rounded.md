# A plain union in a WITH RECURSIVE list rounds its rows

- Status: fixed for numbers and times; open for a text column
- Ids: sqltest-1, atksql2-1
- Rank: 2
- Found by: an independent tester (a model), testing SQL

**Symptom.** Over HTTP, beside a recursive CTE, a CTE with the union of an `INTEGER` and a `DECIMAL` had the total 11 instead of 12.05. A `TIMESTAMP` after a `DATE` lost its time. DuckDB does the same.

**Cause.** DuckDB parses every union at the top of such a CTE as a recursion, and casts the last operand to the types of the others. Only the PostgreSQL translator prevented that.

**Failed attempt.** `TableReferences` moved a union that does not read its own CTE into a subquery, which gave it the common type. An independent tester (a model), testing the fixes of queries, found that this type is text beside a string literal: the maximum of `SELECT 9 UNION ALL SELECT '10'` was `'9'`, and a date could no longer be incremented. Stored views changed too, so a PostgreSQL view above one could not be read after an upgrade. The change was undone before any release.

**Fix.** If the bound plan has a cast that loses decimals or a time, `NarrowingCasts` gives both operands of a union that does not read itself a type that holds both, in only the columns that would lose data. The union stays where it is, so strings, true recursions and the signatures of views keep their types. A list or struct that would lose data is refused.

**Cost.** Such a column has a wider type, and its statement runs in DuckDB.

**Still open.** A text column after a number or a date is cast to that type, so `'1.5'` becomes 2. No type fits before the values are known, and a refusal would also hit text that holds integers.

**Tests.** `CommonDecimalTypeTest.keepsTheLargestScaleInAPlainUnionBesideARecursion` failed without the fix, and `castsAStringLiteralInAPlainUnionOfARecursiveList` with the attempt. `NarrowingCastTest.keepsTheLastOperandOfAPlainUnion` covers other types and views; `keepsTheDecimalsOfATextColumn` is expected to fail.

**Older views above such a view (asql-6, rank 2).** Found by an independent tester (a model), testing the SQL fixes. A view of the PostgreSQL port that was translated before the fix keeps the narrow type, so its `sum` is still cast to `BIGINT`. It must be created again, which is an upgrade step. Signatures record DuckDB's types before the widening, so they are equal for an old and a new translation, and no check can tell the two apart.

**Stored results.** A `UNION` in a `WITH RECURSIVE` list took the types of its first operand, so timestamps beside a date lost their time. Create such views again, and recompute what was stored from them.
