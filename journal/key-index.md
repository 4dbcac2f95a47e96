# Large tables with random keys

## Problem

A table of sessions has hashed keys and is clustered by tenant, so the bounds of a file or row group exclude no key.

- A lookup or `ON CONFLICT` read the key column of the whole table.
- A scan compared each of its row groups with each newer file. Under 50,000 upserts a second on 100 million keys, one tenant's p99 was 2.8 to 4.1 s.
- Each merge after a load read all the files that it overlapped. 100 million keys took over 13 minutes.

These need three mechanisms. One stored index does not solve the second: 50,000 random keys a second touch every page of any index within seconds.

## Decision

**A lookup uses an index inside the Parquet file** (`StoredKeyIndex`). It leads from a key's hash to row groups, with one read of 2 KiB for each key and file, and takes 3.5 bytes a row.
It covers one column of the key, and is a hint: the scan still applies the filter. A scan skips it if it has few candidate row groups and has decoded their keys.

| Option | Verdict |
|---|---|
| One index for the table, as a tree of its own | Every merge would rewrite most of its leaves. It would need its own erasure, cleanup, backup and time travel. |
| An object beside each file | The same, in part. Inside the file, a hash is erased with its row and needs no ledger record. |
| Parquet's Bloom filters | One read for each row group, and a false positive rate for each pair of key and row group. |

**A scan uses one index in memory of the recently written keys** (`RecentKeys`). All scans and versions of a table share it, and it outlives the compaction of the files that it came from.
A row then takes one lookup. The index is built only once scans have spent as much without it, and takes at most a sixth of the memory cache. Without it, the scan compares files as before.

**A bulk load is merged in two passes.** Seal steps, which any maintenance node runs, sort stretches of the load by key (`SortedRuns`). The next merge divides into key ranges (`MergeRanges`),
and each task reads only its part of each run, in Java. Splitting each input into one fragment for each range would write a quadratic number of objects, and a shuffle on local disk would not resume after a crash.

## Measurements

Single runs on 3 shared cores with a 6 GB heap. Keys are loaded in random order, and then upserted at 50,000 rows a second.

| Measure | Before | After |
|---|--:|--:|
| 40 million keys: load and compaction | 214 s, on 4 cores | 102 s |
| 100 million keys: load and compaction | Over 13 minutes | 233 s, of which the load took 97 s |
| The same: bytes written for a table of 2,017 MB | 5,912 MB | 4,070 MB |
| 40 million keys: one tenant's p99, in the first and second half of the upserts | Not measured | 153 and 32 ms |
| 100 million keys: the same | 2,800 to 4,100 ms | 1,050 and 794 ms |
| `ON CONFLICT` with 100 new UUIDs, on a cold table of 252 MB | The key column | 3 MB read |

At 100 million keys the p99 is far from the target of 50 ms. A scan of the whole table, which the probe starts every 15 s, took 12 s there and 0.3 s at 40 million.

### Where a tenant's query waited

The first guess, from a CPU profile, was that each query looked up all rows of its row groups. Testing only the selected rows changed nothing: those samples belonged to the scan of the whole table.
The queries' own timings showed fetches from the store, and thread dumps showed why:

- Each new deletion vector made the replica decode its whole file, which evicted the tenants' cached slices. In a table that exceeds a quarter of the cache, it now fetches only the vector.
- A new slice needs the columns that its row group has cached too. It fetched them one by one while it held one of three decoder permits. It now fetches them together, before it takes a permit.

One run each, with 100 million keys loaded in key order, a disk cache of 1 GiB, and 35 s for each half:

| One tenant, p50 and p99 in ms | First half | Second half |
|---|--:|--:|
| Before | 450; 1,312 | 244; 839 |
| After | 33; 264 | 38; 232 |

**The target of 50 ms is still missed.** The remaining slow queries fetch the row groups of new files, or share the 3 cores with compaction and the scan of the whole table.
Loading and compacting 100 million keys in random order takes 222 s and 409 CPU seconds, so the target of 120 s needs more than 3 cores. It was not run on more.

## What went wrong

UUIDs were hashed by the XOR of their halves. Keys whose halves have a constant XOR all collided, and the in-memory index became quadratic. Both halves are now mixed.

## Planted bugs

An index that names the wrong row group failed both histories of `KeyIndexModelTest`. Recent keys that count in older versions failed 5 of 6 cases of `RecentKeysTest`, and 4 of 27 of `RandomScanTest`.
Neither was tried on the differential test or the simulation.

## Not done

- Marking replaced rows still reads all keys of a file, once for a batch of upserts.
- A table's key-range merges run one step at a time, on the cores of one node, and as many tasks as fit in an eighth of its heap.
- A load into a `LATEST BY` table, and a transaction's own writes, are still compared file by file.
