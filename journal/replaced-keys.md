# Random upserts without comparing all pairs of segments

## Problem

Nothing recorded which rows an upsert had replaced. Each scan and each merge found them again, by probing every segment with the keys of every newer one.
With hashed keys no bound excludes a pair. After a load of 40 million keys in random order, compaction had not finished after 450 s; with 100 million, 47 of 51 files were unmerged after 12 minutes.

## Changes

1. **The write sequence** ([deletion-vectors](deletion-vectors.md)) ends the comparison with files that compaction has only rewritten.
2. **A rewrite compares the keys of all its inputs at once** (`ReplacedRows`). It indexes the newer keys, as many as fit in a quarter of the memory cache, and looks each input row up once for each such index.
   With N newer keys, T input rows and M keys in an index, that is N + T * N / M operations, instead of T * N / 61,440. Indexing the inputs instead would save at most half, and need a second algorithm.
3. **Replaced rows get deletion vectors,** once the newer rows that overlap a file reach a 64th of the table. A pass reads all keys, so this bounds it at 64 lookups for each upserted row, with no clock.
4. **A scan skips the keys outside a segment's range** before it looks them up, if the first key column is an integer. Sealed files divide a table by key, so one of 50 files needs a fiftieth of a commit's keys.
5. **Lookups overlap their cache misses:** the fields of a bucket are adjacent, and a loop without branches loads 64 buckets first. Before this, `findBucket` had 38% of the node's Java samples during a large merge.

## Results

One run each, with changes 1 to 4, on 4 cores of a machine whose load average was 60 to 200. The earlier runs had 8 cores and load averages of 35 to 150. No change was measured by itself, and change 5 not at all.

| Load | Before | Now | Target |
|---|---|---|---|
| Compaction after 40 million random keys | Not done after 450 s and 590 CPU s | 214 s, 279 CPU s, 1,670 MB written | |
| The same, 100 million | 47 of 51 files unmerged after 12 minutes | 2 files due after 13 minutes, 924 CPU s, 5,912 MB written | 2 minutes |
| One tenant among 40 million keys, under 50,000 upserts a second: p50; p99 | | 75; 323 ms in the first minute, 3; 35 ms in the second | |
| The same, 100 million, while compaction was still behind | 1,261; 4,100 ms (loaded in key order) | 586; 2,816 ms, then 3,064; 4,080 ms | p99 of 50 ms |

**Both targets are missed.** The second minute at 40 million keys may owe its speed to resident tables, which were not switched off.

## Wrong guesses

- Marking ran only when no merge was due, on the view that a merge resolves the same keys. At 100 million keys a merge was always due, and the first scan of the table took 109 s, probably for the files that were written during the load.
  Marking now takes turns with merging. That was not measured again.

## What stood in the way

[key-index](key-index.md) continues from here.

- **A keyed table has one major step at a time,** because two merges into one level would write overlapping key ranges. Most thread dumps during the large run showed that thread sorting in DuckDB, with one pass over the inputs for each output, or uploading.
  Merges must divide by key range, run on all cores, and let markings run beside them.
- **The cost is still quadratic,** with a constant about 160 times smaller: every merge of a random load reads all newer keys. Dividing the load by key range first would make it linear.
- **A marking reads every key of the table,** so it cannot run every few seconds, and scans compare up to a 64th of the table or more. A stored key index would make a marking cost only its own keys.
- A scan of the latest version builds its merged index by itself, and compares pairs of segments beyond a quarter of the cache ([known issue](bugs/overlapping-upserts-exceed-limits.md)).
