# A timestamp of a store outage moves if the catalog is lost too

- Status: open
- Finder: an independent tester (a model)

## Symptom

Six writers commit while the store is frozen, and a read of the current `timestamp` selects version 157. The store returns. The node and the only catalog member are killed at once, and `catalog restore` replaces the catalog. The same timestamp then selects version 163.
If they are killed 5 s later, it selects the same version as before.

## Cause

Only the catalog can record a [closed time](../closed-times.md) while the store is down, and nodes copy it to the store within 3 s of the next version. The delayed commits have earlier times.

## Options

No design gives both the answer during the outage and the same answer after this loss. Take a pack that was stored just before the outage. If its root swap succeeded, the timestamp selects it; if the PUT's response was lost, the timestamp selects its predecessor.
The store has the same objects in both cases, and the restore must adopt the pack, which may have been acknowledged.

| Option | Effect |
|---|---|
| Answer no current timestamp while the store is down | Exact, as before 0.6.0, but dashboards that use timestamps stop in every outage |
| After a restore, refuse the timestamps since the earliest pack that may have been in flight | Never another version, but also refuses ordinary timestamps, all those since the last commit of an idle warehouse |
| Let the root swap check the closed times, and store them before it | Shrinks the window from 3 s to one PUT, for one more condition in every swap. Not built |

## Test

`ClosedTimeTest.keepsVersionOfTimestampIfTheCatalogIsLostAsTheStoreReturns` is expected to fail.
