# A running node that missed the last commits answers from an old catalog

- Ids: N3a
- Rank: 2
- Status: open
- Finder: the developer (a model) of [the fix for old catalogs](bug-old-catalog-drops-commits.md), from the code
- Known issue: If a majority of the catalog's members restarts from old disks while nodes keep running, a node that had not yet learned of the last commits answers latest reads without them, until a sequencer adopts them or the node is stopped.

## Symptom

A latest read lacks acknowledged commits. No commit is lost, and no version is reused.

## Cause

A node compares the catalog with the store when it starts. Later it only refuses a root before one that it has seen, and the
change feed may not have delivered the last ones.

## Fix

A node must repeat `CatalogFreshness.checkCatalog` before its first read after an outage of the catalog. A sequencer that
refuses the catalog could also record that in it.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`OldCatalogTest.refusesLatestReadsOnARunningNodeThatMissedTheLostCommits` is expected to fail.
