# A directory load drops a partition column that the table lacks

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the operator's tools and the clients
- Known issue: Loading a directory that is partitioned by a column the table lacks, such as `region=EU/` for a table with `region_name`, succeeds and drops that column instead of refusing it.

## Symptom

A DataFrame with the column `region` was loaded into a table with `region_name`. As one Parquet file it was refused. Written with `partition_cols=["region"]` and loaded by `lockstep commit --append TABLE DIRECTORY`, it committed, and `region_name` was NULL in every row.

## Cause

`ImpliedColumn.selectOmitted` ignores a `name=value` directory that matches no column. That is needed for directories above the loaded one, such as `run=5/`, and the node cannot tell them from those below it. By the code, the import of a directory does the same.

## Fix

The directories below the loaded one must match columns. `ImportLoader` knows which they are; the CLI must tell the node, for example with an input option.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`CommandEffectsTest.commitRefusesAPartitionColumnThatTheTableLacks` is expected to fail.
