# A directory load skips files, or loads removed ones

- Ids: services-6, leads-4
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the external services and earlier leads

## Symptom

An import skipped `february//part-0.parquet`. One partition of a Delta table loaded both versions of an updated file.

## Cause

`InputFiles.isDataFile` took any empty segment for a directory marker, and saw only the paths below the directory.

## Fix

Only a last empty segment marks a directory. `TransactionLogs` looks for the logs of Delta, Hudi and Spark streaming in every ancestor, and for Iceberg's metadata beside `data/`. An import looks only within the import prefixes, since the node may have no right to list more.

## Failed attempts

None.

## Cost

Three LIST requests for each ancestor of an imported directory.

## Tests

`ForeignFilesTest.importsKeysWithAdjacentSlashesFromADirectory`, `refusesDirectoryBelowATransactionLog` and `ClientCommandsTest.refusesAPartitionOfADeltaTable` failed without the fix. `services_import_skips_double_slash.py` and `leads_delta_partition_loads_deleted_rows.py` hold.
