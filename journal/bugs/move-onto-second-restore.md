# A move onto a second restore of one backup was accepted, and `catalog restore` then lost its commits

- Status: fixed
- Ids: opstest-6
- Rank: 2
- Found by: an independent tester (a model), testing backup and operations

**Symptom.** One backup was restored into stores A and B within 524 s. A became the warehouse, and moved to B with a copy that deleted nothing. Both commands succeeded, and 1 of 22 rows remained.

**Cause.** The epochs of two restores differ by the milliseconds between them, so B's pack looked like that of an election. The copy had overwritten B's claim, which [the other check](move-accepts-restored-backup.md) needs.

**Fix.** A backup restore stores `restores/fork-ID` before its first pack. No copy overwrites that key, and both commands refuse one with another id than the prefix's. A run that resumes in a prefix that was emptied for another restore deletes its marker again.
For restores without a marker, the move also refuses a pack of an epoch beyond the catalog's lease, unless it descends from the published root, as it does after a catalog restart from old disks.

**Limits.** If the overwritten restore has no marker, `catalog restore` alone still cannot tell it from an election. A resumed run that dies before it deletes its marker causes a wrong refusal, which names the object.

**Failed attempts.** None. Larger epoch distances were rejected, because two restores can read the same time.

**Cost.** One empty object for each backup restore, which earlier releases ignore, and one listing for each move and `catalog restore`.

**Tests.** `ReopenedBackupTest.refusesCopyOfABackupRestoreOverASecondOne` and `refusesAMoveOverASecondBackupRestoreWithoutAMarker` failed without the fix.
