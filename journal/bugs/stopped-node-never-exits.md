# A node that stopped serving by itself never exited

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom

A restore replaced the catalog of two idle nodes. Both closed their HTTP ports, but 45 s later their processes still ran and held their PostgreSQL ports.
So a supervisor saw no failure, and a corrected node could not bind its port. `StoreWatch` stopped a node in the same way.

## Cause

The watches closed the `Node`, but the command waited only for a signal.

## Fix

The command waits for the node's termination, as the store's and the catalog's do, and exits with 1 if a watch has stopped it.

## Failed attempts

None.

## Cost

None.

## Tests

`RestoreConfigTest.endsProcessOfNodeOnReplacedCatalog`, which fails without the fix.
