# A numeric parameter of more than 38 digits is refused although its column would round it

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the clients and connectors
- Known issue: On the PostgreSQL port, a numeric parameter of more than 38 digits fails with `22003` even if its column would round it, so asyncpg cannot write most Python floats to a `numeric(p,s)` column; pass a `Decimal`.

## Symptom

With asyncpg, `INSERT INTO prices VALUES ($1)` with the float 19.99 failed on a `numeric(10,2)` column. PostgreSQL stores 19.99. asyncpg sends the float's exact value, which has 50 digits.

## Cause

`Numbers.createNumeric` refuses the value when it is bound, before its use is known.

## Fix

The constant must keep its text until it is used, so that an assignment or a cast to `numeric(p,s)` can round it. Rounding it when it is bound would silently change other expressions.

## Failed attempts

None.

## Cost

Not fixed.

## Tests

`LongNumericParameterTest.roundsToTheScaleOfItsColumn` is expected to fail.
