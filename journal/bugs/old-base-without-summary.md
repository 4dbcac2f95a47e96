# After a failover, an old base waits for the history of large writes

- Ids: none
- Rank: 2
- Status: fixed
- Finder: a developer (a model), fixing [repeated failovers](repeated-failovers-on-saturated-cores.md)

## Symptom

The requests of such a screen grow with the number of changes. With write summaries left out, 100 writers with a base of 2 minutes waited
for more than 30 s under sequencer kills on four saturated cores.

## Cause

The writes of a commit share 256 hashes in a summary, and each has at least 16. Hashes cannot decide a range.

## Fix

[The conflict index](../conflict-index.md) has ranges as well as hashes, at every level of a tree. They decide range reads, and large writes to other ranges or tenants.
If metadata cannot rule out the last candidate, the sequencer loads no other, so such a check no longer delays other commits.

Large writes of random keys in overlapping ranges still cost the writer's check one load of their changes. That is a stated limit: only their keys can decide.

## Failed attempts

The limit was raised from 16 to 1,024 hashes for each write. That helps only writes of moderate size, and the largest became worse. The table has the
GET requests of one commit whose base is 1,200 commits old, on a sequencer with an empty cache, in one run each.

| Tables in a commit | Keys in a write | Limit of 16 | Limit of 1,024 |
|--:|--:|--:|--:|
| 1 | 17 | 1,215 | 20 |
| 1 | 100 | 1,215 | 68 |
| 1 | 1,000 | 1,215 | 410 |
| 10 | 100 | 1,215 | 410 |
| 10 | 1,000 | 1,221 | 3,739 |

The shared limit of 256 keeps the safe part: 160 requests for 256 keys in one table, and 144 for 25 keys in each of ten. No real cluster was measured.

## Cost

See the index's entry.

## Tests

`ConflictIndexTest.screensOldBaseOfOpaqueWritesWithFarFewerRequestsThanChanges` was expected to fail. `IndexWriterTest.clearsBaseOfOneHourWithoutRequestsAndAfterRestartWithFew` has a range read.
