# A pandas Period loaded as its ordinal

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom
A column of the Period `2027-01` loaded into BIGINT as 684, from Arrow and from Parquet. Its frequency was lost without an error.

## Cause
The readers ignored Arrow's extension types, and loaded their storage.

## Fix
A number with an extension type other than `arrow.bool8` is refused, as a duration is. Extension types that store text or bytes still load, and an unnamed index is still ignored.
The extension type of a dictionary's values now counts too. This fix also [refused annotated plain numbers](arrow-annotated-number-refused.md).

## Failed attempts
None.

## Cost
A program that loads such numbers on purpose must convert them. Fingerprints are unchanged. Columns with an extension type are converted value by value; not measured.

## Tests
`ArrowExtensionTest.refusesAPeriodByRow`, `refusesAPeriodByColumn` and `refusesAPeriodInParquet` failed without the fix. A cluster refuses pandas' own output.
