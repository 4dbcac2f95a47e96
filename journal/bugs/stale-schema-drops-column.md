# A cached schema stores NULL for a partition column

- Ids: transactions-1
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing transactions, conflicts and DML

## Symptom

After `ADD COLUMN region` through one node, another stored NULL for every upload of `region=eu/part.csv`.

## Cause

A cached schema is refreshed only when something fails. An added column is compatible, and a partition directory or pandas index that the schema lacks is ignored, so nothing failed.

## Fix

A request binds on a snapshot if one of its inputs may ignore a column. Only rows in memory, and Arrow without an index or partition directory, still use the cache: an unknown column fails there.

## Failed attempts

None.

## Cost

A commit with a CSV, NDJSON or Parquet upload, or a lone COPY, opens a snapshot, as SQL does. Not measured.

## Tests

`SchemaCacheTest.loadsThePartitionValueOfAnAddedColumn` failed without the fix. `transactions_stale_schema_drops_partition_column.py` holds.
