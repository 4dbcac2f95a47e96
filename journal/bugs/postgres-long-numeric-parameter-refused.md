# A numeric parameter of more than 38 digits was refused although its column would round it

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom
With asyncpg, `INSERT INTO prices VALUES ($1)` with the float 19.99 failed on a `numeric(10,2)` column. PostgreSQL stores 19.99. asyncpg sends the float's exact value, which has 50 digits.

## Cause
`Numbers.createNumeric` refused the value when it was bound, before its use was known.

## Fix
Such a parameter, or array element, keeps its text, and each use translates it as a literal of those digits: a numeric without a fixed scale.
An assignment or a cast rounds it. Arithmetic and the fingerprint of a keyed write use all its digits.

## Failed attempts
None.

## Cost
Like any [such numeric](../postgres-numeric.md), it has 64 decimals in a comparison or a result, and expressions with it take a slower path. Not measured.
That rounding [could make it equal a column's value](postgres-long-numeric-equals-column.md).

## Tests
All eight cases of `LongNumericParameterTest` failed without the fix. On a cluster, asyncpg's inserts, updates, comparisons and `executemany` agree with PostgreSQL 15.
