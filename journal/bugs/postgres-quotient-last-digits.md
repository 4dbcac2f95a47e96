# A stored or deduplicated quotient can differ after its 16th digit

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port; this is what remains after [the scale fix](postgres-quotient-scale.md)

## Symptom

`10.00000000000000000000` from `SELECT DISTINCT`, divided by 3, has 16 decimals instead of 20. A view rounds a product of two quotients to 22 decimals.

## Cause

These values have no scale of their own. Nor has a subquery's column whose values differ in scale, such as `coalesce(price, 0)`.

## Fix

- A view keeps all digits and the scale in its [template](../postgres-view-templates.md).
- `CREATE TABLE AS` refuses a numeric without a fixed scale, as `CREATE TABLE` does. Its author can add `round`, whereas a later reader could not repair it.
  An existing `numeric(38,22)` column has the scale that its type states.
- A quotient, root, logarithm or power of a value whose scale is lost is computed at the least and at the greatest possible scale. PostgreSQL's
  result lies between them, so it is returned if both are equal, and otherwise the statement fails with `0A000`.

## Failed attempts

None.

## Cost

Such a function is computed twice, and nested ones double the SQL at each level. Not measured. An inexact quotient of a quotient that has passed
`DISTINCT`, `UNION` or a group key is now refused, even where its 16 digits were right.

## Tests

`ValueSemanticsTest.refusesOnlyAResultThatDependsOnALostScale` and `storesAQuotientOnlyAtAChosenScale`, `ViewTemplateTest.keepsTheDigitsAndTheScaleOfAQuotient`,
and the last cases of `quotients.sql`. The two expected failures that they replace failed without the fix.
