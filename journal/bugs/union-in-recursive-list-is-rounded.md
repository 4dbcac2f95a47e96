# A plain union in a WITH RECURSIVE list rounded its rows

- Status: fixed
- Ids: sqltest-1
- Rank: 2
- Found by: an independent tester (a model), testing SQL

**Symptom.** Over HTTP, beside a recursive CTE, a CTE with the union of an `INTEGER` and a `DECIMAL` had the total 11 instead of 12.05. A `TIMESTAMP` after a `DATE` lost its time.

**Cause.** DuckDB parses every union at the top of such a CTE as a recursion, and casts the last operand to the types of the others. Only the PostgreSQL translator prevented that.

**Fix.** `TableReferences` moves a union that does not read its own CTE into a subquery. Changing the node's type would not last, since DuckDB parses the text again.

**Cost.** Such a column has the common type, so operands without one are refused, as in any union.

**Test.** `CommonDecimalTypeTest.keepsTheLargestScaleInAPlainUnionBesideARecursion` failed without the fix.
