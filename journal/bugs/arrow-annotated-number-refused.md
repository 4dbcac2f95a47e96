# A plain number with BigQuery's Arrow annotation was refused

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fix that [refuses a pandas Period](arrow-period-loads-as-ordinal.md)

## Symptom
An integer column with the extension name `google:sqlType:integer`, or with an empty one, was refused in Arrow and Parquet files. 989b95bc loads it.
Polars' tests give that name as BigQuery's metadata; no file from BigQuery itself was tried.

## Cause
Every extension name other than `arrow.bool8` was taken to mean that the numbers are codes.

## Fix
An empty name, and one that starts with `google:sqlType:`, leave a number plain.

## Failed attempts
None.

## Cost
None. [`arrow.opaque`](arrow-opaque-number-refused.md) was added later.

## Tests
Both cases of `ArrowExtensionTest.loadsAnAnnotatedPlainNumber` failed without the fix.
