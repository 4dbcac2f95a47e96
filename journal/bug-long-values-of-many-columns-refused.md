# A load is refused although its long values are in different rows

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the memory of loads
- Known issue: An Arrow upload gets `LIMIT_EXCEEDED` if the longest values of its columns in one record batch sum to more than 3/8 of the heap, even if they are in different rows; write smaller batches.

## Symptom

A batch of 40 rows and 40 columns, with one value of 10 MiB in each row, is refused on a 1 GiB heap. 989b95bc loaded it.

## Cause

The column reader can hold the longest value of every column at once, so `BatchMemory` declares twice their sum. By the code,
`ColumnPipeline` then declares six times the values in its buffers, also those that it does not encode yet; that limit was not measured.

## Fix

Declare the longest row for the row reader, and let a load that exceeds the limit in the column reader start again with the row reader.

## Failed attempts

None.

## Cost

None.

## Tests

`InputMemoryTest.readsLongValuesInDifferentRowsOfManyColumns` is expected to fail.
