# The store that a warehouse had left overwrote its backups and revived revoked tokens

- Status: fixed
- Ids: backup-13; operator-3 (of the round after release 0.3.0)
- Rank: 2
- Found by: an independent tester (a model), testing backup, restore and upgrade, and another testing the operator's tools

## Symptom

After a move, the former store was opened with `catalog restore`. Its schedule wrote to the warehouse's backup location, whose restore then gave the other rows, and a revoked token worked. A copy from release 0.2.0 also shared the original's location.

## Cause

A location is bound to the warehouse id and the access log's copy id. Only a log that was opened at another address, or with a rewritten sentinel, got a copy id. The former store has its own address and sentinel, and a copy from 0.2.0 has no log.

## Fix

Every new access log gets a random copy id. `set-store-endpoints` deletes the sentinel in each former store, which makes it a copy. It also counts the move in the new store, and a location refuses a store with a lower count than it has seen.

If a former store does not answer, or needs other credentials, the command says to delete its prefix. Its tokens then stay as they were, because nothing in it differs from the warehouse before the move. Nor can two logs that release 0.3.0 created be told apart.

## Failed attempts

None.

## Tests

`AccessLogTest.givesACopyFromBeforeTheLogAnotherCopyId`, `opensTheStoreThatAWarehouseHasLeftAsACopy` and `BackupTest.refusesTheStoreThatTheWarehouseHasLeft`.

## Cost

One LIST for each backup and pruning. `set-store-endpoints` waits about 2 s for each former endpoint that is down. A warehouse whose `access/` is deleted needs a new location.
