# `WHERE price > $1` failed for a driver that describes its statements

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

asyncpg got `Cannot compare values of type DECIMAL(10,2) and type BIGNUM`.

## Cause

A parameter without a value became a numeric key after the common type had been computed, so the other operand
stayed a decimal.

## Fix

`Coercions.resolveNumerics` runs before the common type is computed, for comparisons and for `greatest`,
`least` and arrays.

## Failed attempts

None.

## Cost

None: a statement is translated again with its values before it runs.

## Tests

`DescribedStatementTest.infersParameterTypes` failed without the fix. The tester's statements now give
PostgreSQL's results.
