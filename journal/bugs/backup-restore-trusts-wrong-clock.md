# After a backup restore, a TTL trusted a clock that was ahead

- Status: fixed
- Ids: the rest of known-3
- Rank: 2
- Found by: a developer (a model), in a review of the fixes after release 0.3.0

**Symptom.** The restored warehouse took the restoring machine's clock as confirmed, so one that was ahead would let a TTL delete new rows. A test showed the confirmed time; no run showed the deletion.

**Cause.** A backup had no [confirmed time](only-clock-expires-rows-early.md). The new catalog started from the latest version, which the restore had dated.

**Fix.** A manifest records the confirmed time, and the restore stores it under `confirmed-time/`. The restored warehouse continues as after a shutdown at that time. For a backup of an earlier release, the backup's own date serves.

**Test.** `RestoredClockTest`.

**Cost.** On one machine, the restore of a backup that is older than 15 minutes delays expiry by its age, until `--confirmed-time` is given. The manifest has one more optional field.
