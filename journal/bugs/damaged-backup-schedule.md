# A damaged backup schedule passed `verify`, and could not be replaced

- Status: fixed
- Ids: opstest-4
- Rank: 3
- Found by: an independent tester (a model), testing backup and operations

**Symptom.** After one flipped bit in `backup-schedule/`, no backup ran, `verify` exited with 0, and `backup schedule` and `unschedule` failed.

**Cause.** A write decoded the previous schedule, although it needs only its number. `verify` did not read the prefix.

**Fix.** A write uses the number alone. `verify` reads the schedule, and every failed read names the two commands. Backups still stop until then, because the object is the schedule's only copy.

**Failed attempts.** None.

**Cost.** Two requests for each `verify`.

**Test.** `BackupPruningTest.reportsAndReplacesADamagedSchedule` failed without the fix.
