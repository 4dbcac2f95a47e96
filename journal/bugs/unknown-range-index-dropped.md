# A load drops a named pandas index that the table lacks, if its values are evenly spaced

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools and the clients

## Symptom

A DataFrame with the index `id` was loaded into a table with `order_id`. With the ids 5, 6, 9 the load was refused. With 5, 6, 7 it committed, and `order_id` was NULL in every row.

## Cause

pandas stores an evenly spaced index only in the metadata. `ImpliedColumn.selectOmitted` ignored it if no column had its name, as it must for the directories of a path.

## Fix

Only directories are optional. An unknown index reaches `ColumnMatcher`, which refuses it like a stored column, in uploads and imports.

## Failed attempts

None.

## Cost

A file whose named range index was meant to be ignored must be written with `index=False`.

## Tests

`DroppedInputTest.refusesNamedRangeIndexThatTheTableLacks` failed without the fix. A Parquet upload to a cluster is now refused.
