# A load was refused although its long values were in different rows

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the memory of loads

## Symptom

A batch of 40 rows and 40 columns, with one value of 10 MiB in each row, was refused on a 1 GiB heap. 989b95bc loaded it.
With 14 such columns, the fingerprint passed and the encoding was refused.

## Cause

The column reader can hold the longest value of every column at once. `BatchMemory` declared twice their sum for every reader,
and `ColumnPipeline` declares six times the values in its buffers.

## Fix

A reader of rows declares its longest row. A load that exceeds a limit in the column reader, of Arrow or of Parquet, starts again with the row reader.

## Failed attempts

None.

## Cost

Such a load reads its input twice, and cleanup removes the files of the first pass. The column reader measures its first batch twice. Not measured.

## Tests

`InputMemoryTest.readsLongValuesInDifferentRowsOfManyColumns` and both cases of `stagesLongValuesInDifferentRowsOfManyColumns` failed without the fix.
