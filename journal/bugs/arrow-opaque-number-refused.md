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
`ExtensionNumber.appliesTo` leaves such a number plain.

## Failed attempts
None.

## Cost
None.

## Tests
The case `arrow.opaque` of `ArrowExtensionTest.loadsAnAnnotatedPlainNumber` failed without the fix.
