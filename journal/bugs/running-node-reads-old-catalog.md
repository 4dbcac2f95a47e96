# A running node that missed the last commits answers from an old catalog

- Ids: N3a
- Rank: 2
- Status: fixed
- Finder: the developer (a model) of [the fix for old catalogs](old-catalog-drops-commits.md), from the code

## Symptom

A latest read lacks acknowledged commits. No commit is lost, and no version is reused.

## Cause

A node compares the catalog with the store when it starts. Later it only refuses a root before one that it has seen, and the
change feed may not have delivered the last ones.

## Fix

A catalog can lose writes only while its connections break and its witnesses restart. So a node lists the packs once for each new catalog
connection and each new witness process, and returns no latest root before the newest of them (`RootLowerBound`). A current catalog publishes
that pack within milliseconds, or replaces it in a new epoch. An old one passes it only by adoption, and reads get `UNAVAILABLE` until then.

A restarted witness does not count in a read's majority until its listing has ended (`WitnessAdmission`). Repeating `CatalogFreshness`
was rejected: it reads the catalog, so latest reads would pause with its leader.

## Failed attempts

None.

## Cost

One listing on each node for each reconnection or restart of a witness; not measured. After the restart of a majority of the witnesses, or
any reconnection without witnesses, latest reads need the store for that listing, and a sequencer if packs are pending. A witness's response
has a new field, `start_id`. A witness of the previous release sends none, so its restart is not noticed.

## Tests

`OldCatalogTest.refusesLatestReadsOnARunningNodeThatMissedTheLostCommits`, whose rollback now breaks the connection as a real one does, and
`WitnessQuorumTest.refusesReadsFromAWitnessThatRestartedOnAnOldCatalog` failed without the fix. `readsWithoutTheStoreAfterTheRestartOfAMinority` covers the cost.
The simulation's bug `RESTARTS_EMPTY` now keeps its start id, because the listing would conceal it.
On real processes, a node that was paused while three catalog disks were rolled back gave a stale count with the previous release, and `UNAVAILABLE` with the fix.
