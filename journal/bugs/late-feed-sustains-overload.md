# A late feed keeps a busy replica overloaded

- Status: fixed

## Symptom

After [a slow start](../heap-growth.md) at five times the reference load, queries kept failing for over 30 s. The replica that was not the sequencer
read 457 metadata ranges a second, instead of none.

## Cause

The sequencer sent the feed, and replicas applied it, on virtual threads. On a busy node those waited behind the queries, which therefore missed the
newest metadata and files, and fetched them. In a thread dump, 94 queries waited for such a fetch, and 116 for the lock of `NodeCache` to add the result.
That lock had [a convoy](lock-convoys.md), in which the feed then waited too.

## Fix

Three platform threads send the feed, apply its metadata and cache its files. `NodeCache` and `NodeRing` use `BargingLock`.
At eight times the load, the same sample then had 4 metadata reads and 21 file misses a second, against 457 and 926. Bursts of misses remain: a thread dump of that run, seconds later, had 88 queries in such a fetch.

## Test

`BusyFollowerTest` occupies every carrier thread, and requires that pushes arrive.
