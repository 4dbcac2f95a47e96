# A node that was frozen during a move took the backup location

- Status: fixed
- Ids: hist-4
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of the operator's tools

**Symptom.** A node froze at the start of a backup, and resumed after a move of the store. Every later backup and pruning at that location was refused as "another history".

**Cause.** It stored its claim in the former store and named it in the location's index. Only its next step, a write to the catalog, noticed the move.

**Fix.** That write now comes before the index changes. The tester's script holds.

**Cost.** A backup that loses a race for the index writes to the catalog once more.

**Test.** `DivergedBackupTest.recordsAClaimInTheCatalogBeforeTheLocationHasIt`.
