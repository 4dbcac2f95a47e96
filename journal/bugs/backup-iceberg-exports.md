# A backup at another location served Iceberg tables that pointed into the original

- Ids: operator-7
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom
After a restore at another bucket, a tagged table's `manifest-list` named the lost bucket.

## Cause
An export's paths are absolute, and `TableExporter` reused any stored export of the version and table.

## Fix
The name of the metadata file includes a hash of the warehouse's location. The copied export is deleted with its version.

## Failed attempts
None.

## Cost
After the upgrade, each table is exported once more at the versions that are loaded again.

## Tests
`CopiedWarehouseTest` failed without the hash. The reproduction holds.
