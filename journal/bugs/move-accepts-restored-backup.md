# A copy over a `backup restore` was accepted, and `catalog restore` chose the restored backup

- Status: fixed
- Ids: retest-backup-1
- Rank: 1
- Found by: an independent tester (a model), testing the fixes of backup and restore

## Symptom

A drill restored a backup into the warehouse's prefix on a second store. The warehouse later moved there with a copy that deleted nothing.
`set-store-endpoints` succeeded, and a later `catalog restore` opened the drill's warehouse, with 1 of 61 rows.

## Cause

A `backup restore` leaves no `restores/` marker, and its versions are 2^32 higher, so neither [check for two histories](busy-drill-hides-backup.md) saw it. Its epoch is the highest.

## Fix

- `set-store-endpoints` refuses a pack whose epoch is a restore's distance above the catalog's lease.
- Both commands refuse a store whose restore claim has another id than `warehouse-id`, if that restore has stored a pack.
- Release 0.3.0 left no claim, and a copy may keep the drill's id. So `catalog restore` also refuses a complete root of the original at or beyond the restored history's first stored sequence.
  A node that outlived a restore in place can leave the same packs, so `--accept-data-loss` overrides this check.

[A later fix](copy-over-old-drill-is-opened.md) covers an idle original.

## Failed attempts

Requiring only the packs that hold the root's nodes refused a single late pack of an old node. The check requires all packs of its ledger.

## Tests

`ReopenedBackupTest.refusesAMoveToCopyOverABackupRestore` and the three `refusesCopyOverABackupRestore...` tests failed without the fix.

## Cost

A few requests for each `catalog restore` and move, and the refusal after a restore in place that is described above. Not measured.
