# Decimals are lost beside a wide DECIMAL

- Status: fixed
- Ids: K20
- Rank: 2
- Found by: a model, testing the PostgreSQL dialect

## Symptom

Over HTTP, 0.001 beside a `DECIMAL(38,2)`, such as a sum, became 0.00 in `coalesce`, `CASE`, `UNION` or a list, and 1.25 was `IN` a subquery that returned 1.251. Plain DuckDB does the same.

## Cause

Where the common type would need more than 38 digits, DuckDB keeps the integer digits and gives up the scale.

## Fix

`DecimalScales` looks for such an implicit cast in the bound plan of the whole statement, views included. If it finds one, `CommonTypeOperands` marks the operands of each `CASE`, `coalesce`, `if`, `least`, `greatest`, list, `VALUES`, set operation and `IN` subquery in a probe, whose plan has their types.
They are then cast to 38 digits with the largest scale, so a value is exact or an overflow error. A cast that remains, as between two lists, refuses the statement. A constant that loses only zeros changes nothing.

## Failed attempts

- A refusal alone would stop `CASE WHEN ... THEN sum(x) * 1.1 ELSE sum(x) END`.
- The plan's positions in the text cannot find the operands: a reference to an aggregate has none.
- One pass of casts rounded `least(coalesce(wide, fine), 1.0)` explicitly, since the outer operand had the rounded type. The passes now repeat on the original text until the types are stable.
- Pruning and stored deletes evaluate constants on their own, and still rounded them. Such a constant now counts as unknown.
- DuckDB cannot serialize the scan of a system table, so the check missed those statements. They now get a stub.

## Gaps in the first fix

Found by: an independent tester (a model), testing this fix.

- atksql-1, rank 2: `VALUES (sum), (0.250), (0.125)` still gave 0.13, and was refused in the other order. The probe omits a row with the shape of an earlier one, so 0.125 was never seen, or got no cast.
  A shape now includes trailing zeros and short arguments, a row with an inner operand stays, and all cells of a column or list are cast. Keeping every marked row would make the plan grow with the data.
- atksql-2, rank 3: a materialized view of release 0.3.0 with such an expression blocked the restore and replacement of its table, which define its rollup again.
  If that fails, the old rollup is now kept, provided that its columns have the same ids, names and types.
- atksql-7, rank 3: `UNPIVOT`, fields of structs, the `ORDER BY sum(x)` of a union, and a `GROUP BY` expression with other qualifiers were refused.
  The first two are now operands, such a key becomes an ordinal (`SetOperationKeys`), and the alias of a query's only table is ignored when expressions are matched.

Each has a test in `CommonDecimalTypeTest` that failed without the fix, and the three scripts hold. [Some refusals](wide-decimals-are-refused.md) remain, and [strings](string-beside-decimal-is-rounded.md) have their own fix.

## Cost

A statement with a decimal is planned once more: per shape if Java runs it, else each time. One that needs the casts runs in DuckDB, reads no partial aggregates, and cannot define a materialized view.
An `INSERT` of 100 to 1,000 rows of 20 decimals took 10% to 40% longer than in release 0.3.0, in one run on busy cores.
`DESCRIBE` and `information_schema.columns` show DuckDB's scale for such a column of a view, and a set operation with such casts numbers a repeated column name. A statement that has no serialized plan for another reason is not checked; none is known. Neither are constants that are evaluated before the plan exists: a constant operand of arithmetic, and the constant list of `contains`, if they have a 38-digit constant.

## Test

The differential test at first skipped every statement that DuckDB rounds. Its generators now mark the operands, and `ExactStatements` gives the reference explicit casts. If the reference still rounds, the cluster must refuse.

`CommonDecimalTypeTest`. `NumericLimitsTest.keepsTheDecimalsOfAValueBesideAWideDecimalOverHttp` failed without the fix. `ConditionMeaningTest.deletesTheRowsThatAListOfDecimalsSelects` had expected `v IN [0.001, 7]` to delete the row with 0. The other half of K20 is [the key of a numeric](numeric-key-has-64-decimals.md).

## Stored results

Over HTTP, a `DECIMAL` was rounded to the scale of a 38-digit one beside it in `CASE`, `coalesce`, `least`, `greatest`, `VALUES`, `UNPIVOT`, a list, a set operation, or `IN` with a subquery or `[...]`: 0.001 beside a sum of cents became 0.00. Recompute what such statements wrote, and check the rows that they updated or deleted.
