# A padded CSV file kept its padding if one column's name starts with a space

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fix for [names with spaces](csv-column-name-with-spaces.md)

## Symptom
With the header `a, b, c` and the columns `a`, `" b"` and `c`, the row `x, y, z` loaded `" z"` into `c`. 989b95bc refuses that file.

## Cause
One name that matched a column with its space made the whole file unpadded, although the other names were trimmed.

## Fix
A header with a space after every delimiter is padded unless all of those names match with their spaces. In a padded file the trimmed name wins if the table has both.

## Failed attempts
None.

## Cost
None.

## Tests
`CsvColumnNameTest.trimsAPaddedFileIfOnlySomeNamesHaveSpaces` and `prefersTheTrimmedNameInAPaddedFile` failed without the fix.
