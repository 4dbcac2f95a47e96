# Long delete lists of many tables exhaust the heap

- Status: fixed
- Ids: part of K35
- Rank: 2
- Found by: the developers, from the code

## Symptom

While no node ran maintenance, 48 tables each got 13 deletes of 50,000 ids. A node with a 1 GiB heap exited under 48 concurrent counts, or one count of all tables.
A new maintenance node had 890 MB of live objects, and committed nothing in three minutes.

## Cause

[The limit of 16 MiB](long-delete-lists-exhaust-heap.md) is per table, and three holders had no other:

- A scan holds its table's conditions, even after the cache has evicted them.
- A followed table keeps its recent entries outside the cache for five minutes.
- A minor round plans all tables of a dataset at once, and holds the plans until their commit.

## Fix

- A scan charges its statement twice the stored size of the conditions, each index node before it is read.
- Followed tables keep large conditions of at most an eighth of the memory cache's size. Beyond that, the least recently changed ones are no longer followed.
- A minor round takes such tables in groups of 16 MiB, after the other tables. Groups of all datasets share an eighth of the heap.

## Failed attempts

Charging the decoded size after the conditions were loaded: the node still exited under the concurrent counts. That size is less than half of the stored one, and 48 scans loaded theirs at once.

A limit for the whole warehouse was rejected on paper. A few tables whose rewrites fail would have blocked the long deletes of all others.

## Cost

On a 1 GiB heap, about seven statements at a time can scan a table at its limit; others get `OVERLOADED` until compaction has applied the deletes. Speed was not measured.

## Tests

`ScanCacheTest.chargesLongDeleteListsToTheirStatement` and `followsTableOnlyIfItsLongDeleteListsFit`; `CompactionProgressTest.commitsTheLongListsOfTwoTablesSeparately`.
