# Resident memory still rose at the end of a two-hour soak

- Status: not a bug
- Ids: K33
- Rank: 2
- Found by: the developers, in [the soak](../final-checks.md#soak)

## Symptom

Three nodes grew from 15.8 to 20.2 GB in all. The number of objects and compaction's output were rising too. No node exited.

## Cause

The heaps could take 24 GiB, ZGC runs with `-ZUncommit`, and the caches are shares of the heap that take hours to fill. A second soak found no other growth.

## Measurement

69 minutes at `2899c701`, on four cores: `bench --scale 0.25 --rows-per-commit 200 --long-query 3m`, with a retention of 2 minutes and 48 MiB of memory cache. A second client opened 11,000 PostgreSQL sessions with ever new SQL.
All 693,413 answers were right. The nodes had pretouched heaps of 1 GiB, native memory tracking, and a class histogram every 5 minutes.

| MiB at minute 10, 40 and the end | G1 | G1 | ZGC |
|---|---|---|---|
| Resident | 1,497; 1,529; 1,524 | 1,468; 1,491; 1,490 | 1,425; 1,458; 1,421 |
| Committed, by native memory tracking | 1,368; 1,372; 1,376 | 1,361; 1,372; 1,378 | 1,305; 1,325; 1,349 |
| Live heap, MB | 148; 199; 194 | 209; 240; 264 | 125; 235; 291 |
| DuckDB's processes, resident | 453; 566; 639 | 450; 494; 628 | 275; 282; 285 |

Threads and file descriptors were level.

- **The live heap.** Heap dumps of the first and third node at minutes 44 and 69 attribute its growth to caches with limits. On the third, the metadata cache grew from 50 to 77 MB, of about 150, the scan caches by about 11, and the parser's and plan caches from 34 to 39.
- **DuckDB's processes.** The growth was garbage in the old generation of the query process: 164 MB, of which under 20 were live. `MemoryTrimmer` collects it once the process exceeds DuckDB's memory limit by 128 MiB.

The metadata cache of the third node was not yet full, and a leak of under about 0.5 MB a minute would not have shown. Backups, exports and Kafka did not run.

## Tests

None, because nothing was changed.
