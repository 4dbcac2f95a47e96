# A directory load drops a partition column that the table lacks

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools and the clients

## Symptom

A DataFrame with the column `region` was loaded into a table with `region_name`. As one Parquet file it was refused. Written with `partition_cols=["region"]` and loaded by `lockstep commit --append TABLE DIRECTORY`, it committed, and `region_name` was NULL in every row.

## Cause

`ImpliedColumn.selectOmitted` ignores a `name=value` directory that matches no column. That is needed for directories above the loaded one, such as `run=5/`, and the node cannot tell them from those below it. By the code, the import of a directory does the same.

## Fix

The CLI and the importer end the loaded directory with the segment `.` in a file's path, and `PartitionPaths` makes the columns below it required. Unlike an input option, that changes no fingerprint, and an older node ignores it.

## Failed attempts

None.

## Cost

A directory with partition columns that the table lacks on purpose must be loaded partition by partition.

## Tests

`CommandEffectsTest.commitRefusesAPartitionColumnThatTheTableLacks` and `ForeignFilesTest.refusesUnknownPartitionColumnOnlyBelowTheImportedDirectory` failed without the fix.
