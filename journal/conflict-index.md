# The conflict index

## Problem

The cost of a conflict check grew with the age of its base. The sequencer walked a list of its term's writes, and before that it read a write summary for every 8 KiB or 256 versions.
If one summary matched, it loaded every change from the base to that summary. After a failover every base preceded the term: at 1,000 commits/s these loads had a p99 of 3.3 s.
Summaries could not decide a range, and the writer's exact check did not use them.

## Options

Only the chosen one and the first were built.

| Option | Why it lost |
|---|---|
| A hash table in the sequencer's memory, sent to the standby as deltas | A prototype gained 40% throughput, but 384 MiB covered only 195,000 commits. It needs rollback of unpublished deltas and detection of gaps in the feed, is empty after a full restart, and cannot serve the writer's check. |
| The current manifest, pruned by version and bounds | Compaction removes the evidence: a delete that emptied a file, a deleted key that was absent, an upsert of equal values. Its outputs also overlap reads that no commit touched. Comparing rows with the base would miss the first kind of conflict or name no version. |
| A skip list of summaries in each table's manifest | The open block needs the digests of earlier changes. In the manifest they would stay forever in an idle table, and in memory they need the replication of the first option. An hour at 3,000 commits/s is about 900,000 top nodes. |
| **One tree of segments over version ranges, under the head** | Chosen. |

The tree consists of ordinary immutable nodes. So it is published, fenced, adopted and expired with its packs, the feed carries it to a standby, and it has no state that a failover must repair.
It describes only users' writes, so compaction can neither hide a conflict nor cause one.

## Details that mattered

- **Each merged hash has the version of its last write.** A writer's base is usually its own last commit, so the segment around the base nearly always has its hashes. Without versions every such check would descend to a pack.
- **A write without hashes does not erase the others.** A digest records the last such write, and keeps the later hashes. The summaries dropped all hashes of the table.
- **Merges stop after 1/16 of the retention period,** and go only into packs with writes. They copy hashes and bounds of rows that may have been deleted. The summaries needed a special case in the checkpointer for that, which is gone.
- **A search descends only if the table has more than two changes for each child.** Otherwise loading the changes is cheaper. So a read that matches everything costs at most about twice the requests that it did.
- **Top segments stay encoded, in their own part of the heap.** Only old bases read the older ones, so the node cache would evict them.

## Measurements

On a sequencer with an empty cache, one conflict after 1,200 commits cost 1,215 GETs before, and costs fewer than 60 now.

The loads below are [those of the overload entry](sequencer-overload.md#method), in one run each on a shared machine. The index did not raise the throughput of commits with recent bases:
at 1,500 commits/s, a commit took 2.9 ms of CPU time before, and 2.5 to 3.2 ms after. Its metadata grew from 25.5 to 26.4 KiB to 26.7 to 28.7 KiB.
Lookups took 112 µs of a commit, digests 123 µs and merges 45 µs. The screen has since skipped the index if the write log has at most 32 later writes for each table; that gain was not measured alone.

For old bases, a retention period of 2 minutes gave about as many generations as an hour does by default, but smaller ones. At 700 commits/s, all commits alternated twice between the two kinds of base, for 15 s each.

| Base | CPU per commit, ms | GETs/s | p50, ms |
|---|--:|--:|--:|
| The writer's last commit | 2.8 to 3.2 | 0 | 91 to 95 |
| 1.1 to 1.5 periods old | 3.9 to 5.1 | 0 to 75 | 113 to 153 |

That is 1.5 times the CPU time on average, and the goal was 1.2. Such a check parses one entry for each table in every top segment.

## Wrong guesses

- The first version started a merge with the segment of the pack under construction, which no other thread can read. The merge failed and was retried with the next such segment, so on a synchronous scheduler no merge ever succeeded. Answers stayed right; the tests that count requests failed.
- Closed generations first formed a chain of directories. With a period of 5 s, an intent that holds its base for 40 s needed 18 sequential rounds, and `OldBaseTest` timed out. Directories now have two levels, and short periods have longer generations.

## What remains linear

Metadata cannot decide large sets of random keys: above 256 hashes for a commit, with overlapping ranges. Storing more does not help, since 1,000 hashes of 32 bits meet one of 1.2 million with a probability of 24%.
The sequencer gives such a read to its writer after one change, and the writer's node loads the changes once for all its checks.
