# Shards did not recover from a lost zone

**Symptom.** On 300 one-core machines, two datasets still timed out 90 s after the load had stopped, minutes after a zone had returned. No answer was wrong.

**Causes,** from a thread dump, the logs and the code. Their shares were not separated.

| Cause | Fix |
|---|---|
| `ShardPreloader` began a check every 2 s, which summarized every changed table. Over 100 were waiting for metadata, with 450 requests. | One check at a time, only of tables with views, and only on a node that holds keys |
| The tick of a table whose last known version had expired threw each second, and so no later table expired versions, updated views or dropped its keys. | That table is dropped, and the others get their ticks |
| Statements waited 12 to 19 s for a slot. Resident rows kept a version for 3 s, so each then read the files, with up to 644 misses, and made the next wait longer. | A shard keeps its appended rows' versions for 30 s, and five versions of each view. Any other table does so for a minute after one late scan. |
| Only the first load of a view made scans wait. During a later one they read the files, and the load yielded to them. | Scans wait for every load of a shard's view, and an overdue update does not yield |
| An owner that was still loading took statements from a warm one. | It counts as warming, so the other owner answers |

**Tests.** `ResidentPolicyTest.keepsVersionsLongerAfterLateScan`. The other fixes have no test of their own.
On four pinned nodes, one that was frozen for 45 s served its shard again 15 s later, and no request failed. The old code was not run that way.
