# A catalog on an old disk lost tags and the period, and the next tag change kept every node from starting

- Status: fixed
- Ids: operator-1 (of the round after release 0.3.0)
- Rank: 1
- Found by: an independent tester (a model), testing the operator's tools

## Symptom

The catalog restarted from a snapshot that had all commits, but not the last `tag create` or `retention set`. Nodes started without a warning, and the tagged version expired. The next tag change reused the number of a stored copy, and failed for good, also at each node's start.

## Cause

Only packs and the access log were compared with the store. `tags/` was read only into an empty catalog.

## Fix

On each new catalog connection, before it reads or changes the settings or expires a version, a node compares them with the newest copy in the store, and adopts a newer one. The period of every version then restarts.
A change that collided with a stored copy was never acknowledged, and gives way to it.

Pins have [their own copies](old-catalog-loses-pins.md).

## Failed attempts

None.

## Tests

`RetentionTest.adoptsTheSettingsThatAnOldCatalogLacks` and `startsAfterAnOldCatalogHasReusedTheNumberOfABackup` failed without the fix.

## Cost

One LIST for each node and catalog connection. After a reconnection, tags cannot be read until the store answers. Not measured.
