# Deletes with long IN lists put every maintenance node into a crash loop

- Ids: containment-1
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing containment

## Symptom

After 29 deletes of 50,000 ids each, the compacting node exited with `OutOfMemoryError`. So did the next one, and both
again after a restart.

## Cause

Each listed value took about 100 bytes in every decoded copy of its predicate, and about as much again in the compiled
filter that a scan kept outside any budget. The throttle and compaction's urgency counted deletes, not their size.

## Fix

A stored list is decoded into a `ValueList`, which packs its values. A large compiled filter is a member of the memory
cache, and can be evicted. Compaction plans with the envelope of a large predicate, and applies a table's deletes at
once when their predicates have 8 MiB. Above 16 MiB, another large predicate gets `OVERLOADED`. Leaves of the file index
are split by bytes.

Long lists stay predicates. Running them as queries would have made such a delete scan its table and conflict with
concurrent writes.

## Failed attempts

Making the compiled filters evictable was not enough. Those of 45 stored lists exceeded the cache, each segment compiled
them again, and a query had no answer after 200 s. `SortedValues` now keeps only the order of a packed list.

Nodes then still exited on such a warehouse. The caches charged an index node 8 and 12 times its stored size, so they
evicted it at once, and each thread of a scan decoded its own copy. Both now charge a large node about its real size,
and `IndexCache` loads it on one thread at a time. `NodeCache` undercharges a large condition that is not a plain list.

## Cost

A job that deletes more than about 750,000 ids faster than compaction rewrites the table has to retry. A rewrite checks
all files between a large list's least and greatest value. The bound is per table; [many such tables](delete-lists-of-many-tables-exhaust-heap.md)
needed another fix. Speed was not measured.

## Tests

`CompactionProgressTest.appliesLongListsAtOnceAndThrottlesThemBySize` and
`ScanCacheTest.chargesLongDeleteListToMemoryCache` failed without the fix. `FilterTest.packsLongStoredList` covers the
packed form. The reproduction holds.

`ScanCacheTest.keepsIndexNodesOfLongDeleteListsInCache` failed before the change to `IndexCache`. A warehouse with 45
lists of 50,000 ids, which had stopped both nodes of the previous release, gave the right count with heaps of 1 GiB,
and its deletes were applied within a minute (one run).

Long NOT IN lists still blocked their table; see not-in-list-blocks-table.md.
