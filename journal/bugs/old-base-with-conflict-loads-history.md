# After a failover, an old base with a conflict waits for the history of its table

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the sequencer

## Symptom

Three nodes with a heap of 1 GiB, the store with S3's latencies and the catalog shared four cores. 200 writers each upserted one key into ten
tables every 2 s, and the sequencer was killed ten times, 25 s apart. 150 writers returned once with a base of 2 minutes.
Some commits also wrote or read a key of another commit, from after their base or just before it.

Of 10,211 commits, 46 took more than 30 s, and the slowest 128 s. All 46 used another commit's key; no disjoint commit took 30 s.
All 268 conflicts were refused, no other commit was, and the tables had the expected rows.
In a second run, 65 of 10,990 took more than 30 s, 15 disjoint ones among them, and the slowest 142 s.
With a base of 20 s, the slowest of 13,978 commits took 21.6 s.

At twice the capacity of a one-core sequencer, with bases of 20 s and no kill, conflicts took up to 27 s to be refused, and one request had no response in 30 s.
Whether that has the same cause was not examined.

## Cause

This follows from the code and the request count of the test; the cluster was not profiled.
`PublishedScreen.loadChanges` loads all changes from the base to the newest write summary that may conflict, although the summaries
between them rule out a conflict. For a written key, the writer's node then loads the history for the exact check.
`ChangeHistory` runs one long and one short load for a table at a time, so other checks wait for them, and each kill restarts them.

## Fix

[The conflict index](../conflict-index.md) names the last version that may conflict. The sequencer loads that one change, which usually proves the conflict or leaves it to the writer.
The exact check uses the index too, and loads only the candidates. Small loads wait for no other load.

## Failed attempts

None.

## Cost

See the index's entry.

## Tests

`ConflictIndexTest.refusesOldBaseWithFarFewerRequestsThanChanges` cost 1,215 GET requests for one conflict after 1,200 commits, and now requires fewer than 60.
