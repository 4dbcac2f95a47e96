# Expiring rows

## Problem

Telemetry must leave after a fixed time. A read of a version has to stay repeatable, views and conflict checks have to see the rows go, and one wrong clock must delete nothing early.

## Options

| Option | Why not |
|---|---|
| Filter at read time | A pinned version would change, and nodes would disagree by their clocks. |
| Drop rows in compaction | The content version stays, so cached deletion vectors, diffs and conflict checks miss the change. Results would depend on when compaction ran. |
| **Commit a predicate delete** | Chosen. Views, conflicts, restore and erasure already handle it. |

The first two were not built.

## Decisions

- **Time.** The cutoff derives from the latest version's time, the median of the cluster's clocks ([version-times](version-times.md)). An idle warehouse has no recent version, so a due step first commits an empty maintenance version.
  Within one process, that time advances at most twice as fast as the monotonic clock. This bounds a jump of most clocks at once, but not in a process's first step.
- **Races.** The commit reads each table's schema id, so a concurrent `DROP TTL`, longer TTL or restore refuses it. It reads no rows, so writers cannot starve it.
- **No empty deletes.** A delete can wait days for its rewrite, and the bounds of its files match every later cutoff meanwhile. A step therefore looks for one live overdue row first, and commits anyway if that takes over 10 s.
- **Schedule.** A table's compactor looks at the schemas every 10 s. A table is often loaded after `SET TTL`, so until its first expiry every write makes it due.
- **No alignment to view buckets.** It would delay expiry by up to a bucket. Only the files at the cutoff lose their partial aggregates.
- **Restore drops the TTL.** Otherwise the restored rows would expire within seconds. A suspended state would need its own syntax, and `SET TTL` already resumes.
