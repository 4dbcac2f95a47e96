# After a failover, an old base waits for the history of large writes

- Ids: none
- Rank: 2
- Status: open
- Finder: a developer (a model), fixing [repeated failovers](repeated-failovers-on-saturated-cores.md)
- Known issue: After a failover, a commit whose numeric base is minutes old loads every later change of its tables if those wrote more than 16 keys or partitions each and about 256 for a whole commit, or if it reads a range; on saturated cores that can take more than 30 s, but nothing is lost.

## Symptom

The requests of such a screen grow with the number of changes. With write summaries left out, 100 writers with a base of 2 minutes waited
for more than 30 s under sequencer kills on four saturated cores.

## Cause

The writes of a commit share 256 hashes in a summary, and each has at least 16. Hashes cannot decide a range.

## Fix

Summaries would need bounds as well, and filters for large key sets. For random keys, any exact check grows with the keys written since the base.

Bounds were not tried: a summary has one union for each table, which excludes nothing if writers interleave, and it would store the values of deleted keys.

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

Each commit adds up to 2 KiB of hashes to the summaries, or 128 bytes for each write if that is more. The commit rate was not measured.

## Tests

`WriteSummaryTest.screensOldBaseOfOpaqueWritesWithFarFewerRequestsThanChanges` is expected to fail.
`screensOldBaseOfUpsertsOfManyKeysWithFarFewerRequestsThanChanges` failed without the shared limit.
