# A SELECT of 8 KB stops the node

- Ids: postgres-20
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

200 columns that each divide an interval three times ended the node with an `OutOfMemoryError`.

## Cause

Each division repeated its operand about 30 times. The limit on generated text applied to one expression, and no lease covered it.

## Fix

The division is one template, which binds a long operand once. `TextBudget` counts the text of all expressions of a statement, reserves heap for it,
and refuses more than 64 Mi characters with `54001`.

## Failed attempts

None.

## Cost

A long operand of an interval division is now the argument of a lambda; its speed was not measured.

## Tests

`TranslatorTest.translatesDivisionsOfAnIntervalToLinearText` (run with two divisions), `boundsTheTextOfAllExpressions` and `DialectTest.dividesAnIntervalRepeatedly` failed without the fix. The reproduction holds.
