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

## Cost

A statement with a decimal is planned once more: per shape if Java runs it, else each time. One that needs the casts runs in DuckDB, reads no partial aggregates, and cannot define a materialized view.
An `INSERT` of 100 to 1,000 rows of 20 decimals took 10% to 40% longer than in release 0.3.0, in one run on busy cores.
`DESCRIBE` and `information_schema.columns` show DuckDB's scale for such a column of a view, and a set operation with such casts numbers a repeated column name. A statement that has no serialized plan for another reason is not checked; none is known. Neither are constants that are evaluated before the plan exists: a branch of an `OR` that reads no column, and the constant list of `contains`, if they have a 38-digit constant.

## Test

`CommonDecimalTypeTest`. `NumericLimitsTest.keepsTheDecimalsOfAValueBesideAWideDecimalOverHttp` failed without the fix. `ConditionMeaningTest.deletesTheRowsThatAListOfDecimalsSelects` had expected `v IN [0.001, 7]` to delete the row with 0. The other half of K20 is [the key of a numeric](numeric-key-has-64-decimals.md).
