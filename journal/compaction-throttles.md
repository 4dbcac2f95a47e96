# Throttling writers, and scanning what compaction has not merged

## Large upserts

**Problem.** [A keyed table reached 4.3 times its live size](bugs/large-upserts-outrun-compaction.md), because only small files counted as backlog.

| Option | Verdict |
|---|---|
| Refuse by the bytes or the overlap of unmerged files, as LSM stores do | A first load with random keys overlaps just as much. It would be held to the speed of compaction, and fail once its retries end |
| A sketch of the keys in each file entry | Exact enough, but every path that stages a file would have to compute it: the encoder, DuckDB, clients' files and imports |
| `count(*)` against the stored row count | Reads all keys of the table |
| **Sample the files when metadata allows an excess** | No change of format, and no read while compaction keeps up |

Only the last was built. Once a table has 64 MiB of unsealed files, and they could be replacing enough, the sequencer's node reads the 256 smallest key hashes
of each file, once. Below the lowest of the files' 256th hashes the samples are complete, so a hash that repeats is a replaced row.
A write is refused if the replaced bytes exceed half the live ones, and would exceed all of them with that write. The first condition is what the levels keep
anyway, so compaction can always end a refusal. A commit waits 2 s for samples, and an unsampled file counts as live.

In `ThrottleTest`, compaction runs only after a refusal. A table of 80 MB under upserts of 8 MB was refused between 1.75 and 2.05 times its live size, and a first load of
128 MB with random keys never. Concurrent commits are checked against the same version, so each can add its own size.

## The first scan

Each segment was compared with every newer one. A scan now merges the keys of a segment into one index, once comparing it has cost as much as
merging it would. The index holds each key's highest sequence, so it serves all older segments. A scan that has few targets never builds it.

| Files of 20,000 random keys | 25 | 50 | 100 | 200 |
|---|--:|--:|--:|--:|
| Pairs, CPU ms of a cold `count(*)`, two runs | 120; 210 | 510; 730 | 2,010; 2,440 | 7,890; 8,130 |
| **Merged** | 90; 200 | 290; 410 | 690; 1,030 | 1,810; 2,030 |

The index takes at most a quarter of the memory cache, at about 45 bytes per row. Segments beyond that are still compared in pairs.
Only a sort of all keys would avoid that, and writers' files are not sorted.

## A backlog in seconds

At 500 commits/s, an overwritten table gains 1,000 entries a second, and reached the limit of 2,048 in 2 s: less than the 3 s in which a dead compactor is noticed.

- *Rejected: a higher limit.* It would slow the queries of every table whose compaction has stopped.
- *Rejected: the age of the oldest entry.* A delete on large files is backlog for days.
- *Built in `22507687`, then removed:* the limit is the number of entries admitted recently, with a time constant of 10 s, between 2,048 and 8,192. That count cannot exceed the backlog
  unless compaction has been removing entries. So a burst is refused as before, and refusals lower the limit again.

The fixed limit stays. The manual guarantees refusal above 2,048 entries, which bounds the files of a query, and no run showed a gain from the higher one.
A hot table is therefore still refused while its compactor fails over; noticing that failure sooner would keep both properties.
