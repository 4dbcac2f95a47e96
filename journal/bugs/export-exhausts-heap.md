# Iceberg exports of long values stop a node

- Status: fixed
- Ids: part of K35
- Rank: 2
- Found by: the developers, from the code

## Symptom

Eight tables each had six values of 50 MB and a pending delete. When readers loaded them through the Iceberg catalog, a node with a 1 GiB heap exited within 2 s.

## Cause

Java decodes the inputs of a rewrite for DuckDB. Compaction [reserves heap for that](long-values-exhaust-compaction.md), but an export only limited its rewrites to four.

## Fix

An export's rewrite reserves from the same eighth of the heap as merges, with the same estimate. A file without a recorded decoded size counts as the largest row group.
The same eight exports then took 11 s.

## Failed attempts

None. A share of its own was rejected on paper: one rewrite of the longest values beside one merge of them exceeds a 1 GiB heap.

## Cost

On a 1 GiB heap, rewrites of more than 8 MiB or of unknown size run one at a time, in turn with large merges. Throughput was not measured.

## Test

`ExportMemoryTest`.
