# A restore is silent if the store has lost the newest metadata packs

- Ids: N3b
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the known bugs

## Symptom

With the catalog and the three newest packs deleted, the restore exited 0, three of eight rows were gone, and
version 7 was assigned again.

## Cause

`RestorePlan` learns of published versions only from later packs and from tags. The lost packs hold the only
copy of their commits, so the store is identical to that of a warehouse that never had them.

## Fix

Along with each pack, the sequencer stores an empty `VersionMarker` under `versions/`, and publishes only after both. Its name has the pack's last
version, and a version that was already published. A restore never assigns a marked version again, and refuses to go back before a published one
without `--accept-data-loss`. The rows cannot be recovered.

If only the packs of the last root swap are missing, a crash between the two PUTs leaves the same objects. The restore then discards their
versions and prints them, as for any interrupted upload. A marker that is written after the swap would tell the two apart, but would put a
second PUT in sequence before each acknowledgement. A store that loses the markers along with the packs equals an older backup of itself.

## Failed attempts

None.

## Cost

One more PUT for each batch, concurrent with the pack's and also sent twice, so a small commit on an idle cluster takes four requests instead of two. Its latency is
that of the slower object. At the reference load, PUTs per commit rose from 1.56 to 3.03, and the commit p99 [did not rise](../single-machine-runs.md#cost-of-the-fixes-since-989b95bc). Every 256 batches, one listing and one deletion. The bundled store keeps one more tombstone for each batch.
[Longer batches](../seal-interval.md) have since recovered most of those PUTs.
A restore after a crash under load more often discards an unacknowledged version.

## Tests

`WarehouseTest.refusesRestoreAfterLossOfNewestPacks` and `reportsLossOfOnlyTheLastPackAndNeverReusesItsVersion` failed without the fix.
`CommitCostTest` and `CommitterTest` now count the marker. The reproduction holds.
