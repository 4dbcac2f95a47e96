# Histories that must exercise each mechanism

A history passed although it had never read a page index. Since 0.6.0, `bin/test-history` and `lockstep chaos` read the nodes' counters and fail if a required mechanism never ran.
An independent tester (a model) ran the following on 4 cores.

| Run | Commit | Result |
|---|---|---|
| `bin/test-differential`, 30 min, seeds 91000001 to 91000105 | 32dfeac3 | 20,395 equal results, no failure |
| `bin/test-postgresql`, 34 min, seeds 9101 to 9104 | 32dfeac3 | No failure |
| `lockstep chaos`, 30 min, seed 2101 | 3f2d28e2 | No loss and no wrong answer, but 7 violations, so the run failed |

The violations of `chaos`:

| Count | Violation | State |
|---|---|---|
| 1 | `INTERNAL` for a long chain of operators: DuckDB limits the nesting of serialized statements | Now `LIMIT_EXCEEDED` (`ProcessFailureTest`). 80 operators work, and 90 do not |
| 1 | A false `DATA_CORRUPTED` for a tag: the listed backup of the tags was gone when it was read | The read now takes the backup that replaced it (`ReplacedSettingsBackupTest`) |
| 4 | A commit of the clone workload had no outcome after 3 min of retries | Open. The cores were saturated; the cause was not examined |
| 1 | A delete was refused for over 1 min during `long-delete-lists` | Open, likewise |

`chaos` was not repeated after the two fixes. The next step is a run with more cores, which shows whether the five open violations come from overload alone.

Reading the new code found two wrong results before the release: an update lost in a PostgreSQL transaction on a [stale version](stale-reads.md), and [a clone's delete that reached its source](bugs/clone-shares-deleted-rows.md).

## Not covered

Neither `chaos` nor the differential test was shown to read a page index. The history has a new audit of `count(*)`, but the bug that it once missed was not planted again.
This run of `chaos` had no clock fault, zone loss or change of the catalog's members.
