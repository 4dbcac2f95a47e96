# A node whose catalog lacked the last pack outlived a restore

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom
The catalog failed while a commit's metadata pack was being stored. The operator restored into a new catalog and forgot one old node,
and the old catalog came back. That node stayed ready and answered latest reads from its old version. A tag created through it took
the name of the restored cluster's next settings backup, after which no restored node could start.

## Cause
The restore stores its fence after the last stored pack. `PackHistory.isSuperseded` looked only at the successor of the old catalog's
root, which is a real pack if that catalog had not published everything.

## Fix
`isSuperseded` lists the packs after the root and looks for a fence among them, as a starting sequencer does. The listing ends after 1,000 packs,
so a node on a catalog that is further behind looks for the restore's marker.

## Failed attempts
None.

## Cost
A LIST replaces a HEAD: every 5 s on each node of an idle warehouse, and for each change of tags or of the period. Not measured.

## Tests
`WarehouseTest.supersedesCatalogThatLacksTheLastPacks` failed without the fix. The reproduction holds.
