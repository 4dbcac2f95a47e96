# A number with the extension type arrow.opaque was refused

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fix that [refuses a pandas Period](arrow-period-loads-as-ordinal.md)

## Symptom
An integer column of the type `arrow.opaque` was refused in Arrow and Parquet files. 989b95bc loads it.

## Cause
The name was taken to mean that the numbers are codes. It only records the type that a value had in its source database.

## Fix
The refusal is intended: the producer itself could not interpret the type, so its unit is unknown.

## Failed attempts
1439f83f loaded such numbers as plain. PostgreSQL's `money` stores 12.34 as 1234, which became 1234.00.

## Cost
The column must be cast to its storage type first.

## Tests
`ArrowExtensionTest.refusesAnOpaqueNumber`.
