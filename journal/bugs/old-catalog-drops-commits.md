# A slightly old catalog drops commits, and reuses their versions

- Ids: N3a
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the known bugs

## Symptom

The catalog restarted from a disk that was five commits old. The commits were gone without an error, and the next one got a used version.

## Cause

A sequencer took up to 16 packs beyond the root for unpublished, by their names alone. Other nodes compared nothing.

## Fix

- `LaterPacks` reads the newest pack. If that records a later published version than the root's, the catalog is old, and is refused.
- Otherwise an old catalog looks like a failover with packs in flight. So every new sequencer builds its first pack on the last stored one
  (`Adoption`), and deletes the adopted intents in the same swap. It stops before a pack whose attempt is marked as discarded.
- A starting node and the orphan scan make the same check, and wait for the next swap if packs are pending (`CatalogFreshness`).
- A running node answers `UNAVAILABLE` if the catalog returns a root before one that it has seen.

Publishing the adopted root in a swap of its own was rejected: a late first pack of an earlier epoch could then hide it from a restore.
[A running node that missed the last commits](running-node-reads-old-catalog.md) needed a fix of its own.

## Failed attempts

None.

## Cost

A takeover needs one more listing, and two more GETs if packs are pending; not measured. A node that starts while packs are pending waits for a sequencer.
Fewer packs become orphans: 150 simulated seeds deleted 431 objects instead of 804, so each run now ends with an orphan scan.

## Tests

All five tests of `OldCatalogTest` failed without the fix. `OrphanScannerTest.deletesNothingIfTheStoreShowsThatTheCatalogIsOld` covers the scan.
The reproduction holds.
