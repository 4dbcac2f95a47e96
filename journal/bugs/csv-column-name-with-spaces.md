# CSV did not load into a column whose name starts or ends with a space

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom
The CSV output of `lockstep sql` for a table with the column `" a"` did not load into that table: "the table has no column 'a'".

## Cause
`CsvHeader` trimmed every name, and took leading spaces for padding of the whole file.

## Fix
A name that matches a column with its spaces keeps them, and is no sign of padding. That first [kept the padding of other columns](csv-padding-kept-beside-spaced-name.md).

## Failed attempts
None.

## Cost
None.

## Tests
All five cases of `CsvColumnNameTest.keepsTheSpacesOfAnExport` failed without the fix. Exports load again on a cluster.
