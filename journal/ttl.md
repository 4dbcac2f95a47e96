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
  The median alone [was not safe](bugs/wrong-clock-expires-rows-early.md) in small clusters, so the slowest known clock caps it: late expiry can be caught up, and early expiry cannot be undone after the retention period.
  That cap gains at most 0.1% on the monotonic clock, which bounds a jump of all clocks at once. [A stored time](bugs/only-clock-expires-rows-early.md) bounds it across restarts. The first limit, twice the monotonic rate, only slowed the loss.
- **Races.** The commit reads each table's schema id, so a concurrent `DROP TTL`, longer TTL or restore refuses it. It reads no rows, so writers cannot starve it.
- **No empty deletes.** A delete can wait days for its rewrite, and the bounds of its files match every later cutoff meanwhile. A step therefore looks for one live overdue row first, and commits anyway if that takes over 10 s.
- **Schedule.** A table's compactor looks at the schemas every 10 s. A table is often loaded after `SET TTL`, so until its first expiry every write makes it due.
- **No alignment to view buckets.** It would delay expiry by up to a bucket. Only the files at the cutoff lose their partial aggregates.
- **Restore drops the TTL.** Otherwise the restored rows would expire within seconds. A suspended state would need its own syntax, and `SET TTL` already resumes.

## Test

`TtlModelTest` compares every version of random histories with a list, in both executors: four kinds of table, three types, two views, restores, restarts and a sequencer whose clock is 400 days ahead for a while.
Its first run found that "idle" meant "no version since the previous step", which gives an old cutoff when steps are far apart. It now means that the latest version is over 10 s old.
