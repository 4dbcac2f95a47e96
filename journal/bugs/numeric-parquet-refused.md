# The limit on Parquet pages refused ordinary numeric files

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fix in [wide-parquet-stops-node.md](wide-parquet-stops-node.md)

## Symptom

A node with a 1 GiB heap answered `LIMIT_EXCEEDED` to two files with PyArrow's default settings that the previous release loads: 400 `DOUBLE`
columns of 19,000 rows, and 60 of 150,000 rows in a gzip file. No release had this bug.

## Cause

The row reader kept each dictionary entry as a Java object, so the limit counted 40 bytes for a value of 8. PyArrow writes up to 1 MiB of
dictionary for every column, also for unique values.

## Fix

`ColumnChunkDecoder` leaves entries of a fixed width in their page, and decodes one when a row uses it. They count with their stored size.

## Failed attempts

None.

## Cost

The row reader decodes such an entry at each use, as it does a `PLAIN` value. Speed was not measured.

## Tests

`WideParquetTest.readsColumnsWhoseNumericDictionariesFitUnboxed` failed without the fix.
