# Any token's pin could block the erasure of all datasets

- Ids: N22a
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the known issues

## Symptom

While a token renewed a pin, the files of dropped tables stayed in the store, also those that it could not read.

## Cause

A pin retains a version of the whole warehouse. It needed no right, and had no maximum age.

## Fix

Such a token can [pin only a recently read version](../pins-of-limited-tokens.md). [Continued reads](unrelated-reader-blocks-erasure.md) still keep one.

## Cost

Up to five more version sets in the retention record.

## Tests

`LimitedPinTest` and `SharedNamesTest.expiresAVersionThatOnlyAnUnrelatedTokenPins`.
