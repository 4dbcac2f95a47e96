# An old node deleted the objects of a warehouse that was restored in place

- Status: fixed
- Ids: backup-4
- Rank: 1
- Found by: an independent tester (a model), testing backup, restore and upgrade

## Symptom

The prefix was lost, and restored at the same location with a new catalog. A node of the old catalog kept acknowledging commits, and its cleanup deleted objects that the restored warehouse needed.

## Cause

A node read `warehouse-id` only at its start. The restored warehouse has the original's keys, of which some are garbage to the original.

## Fix

A node's writes and deletes pass through `IdentityCheckingStore`. It reads the prefix's id before each batch of deletes, each aborted upload and each PUT of a setting. Other PUTs, before and after they are sent,
need a read from the last 10 s. `RestoreWatch` makes one every 5 s, and stops the node if the id is another. During a restore, the id is that of the claim.
A missing or damaged id stops deletes, but not the node.

[A later fix](old-node-commits-during-restore-in-place.md) closed the 5 s in which it could still commit. [A delete that was paused](old-node-acts-during-restore-in-place.md) is still sent, unless the restore detects its node.

## Failed attempts

None.

## Tests

`IdentityCheckingStoreTest`. `ReplacedCatalogTest.writesNoSettingsAndStopsServingOnceThePrefixHoldsAnotherWarehouse` failed without the fix.

## Cost

One GET on each node every 5 s, and one for each batch of deletes and each change of tags or tokens. Commits wait for no further request. Speed was not measured.
