# Damage to files on a node's disk

## Problem

DuckDB neither writes nor verifies checksums in Parquet files, which left two ways to a wrong answer.
A cached file above 1 MiB was verified only once a minute. A file that DuckDB wrote for DML or
compaction got its checksum when it was read back, so earlier damage was stored as valid data. The cache
faults of `lockstep chaos` had been narrowed to avoid the second case ([chaos.md](chaos.md)).

## Cached files

Every pin now verifies the whole entry, and row groups are pinned concurrently. The one-minute
interval was a guess at a cost that had not been measured. An entry that is assembled from ranges is also
compared with the checksums of those ranges; before, its checksum was whatever was read back.

Verifying again after the scan would also catch damage during the statement that keeps the size and
modification time. It was not built: a streamed result has left the node by then.

## DuckDB's output

| Option | Verdict |
|---|---|
| Check size and modification time | Not built. It misses damage while the file is being written, and all silent damage. |
| Hash the rows of the query and of the file | Not built. It runs the query twice and decodes the file. |
| Encode all rows in Java | Not built. It gives up DuckDB's vectorized writer for large outputs. |
| Let DuckDB write to a named pipe, and checksum the bytes on their way to the file | Chosen |

The pipe needs one native call, `mkfifo`, and a thread per file. It must be opened and closed inside the
worker's task: a cancelled caller returns early, and DuckDB would block on a pipe without a reader.
The checksum is compared on the bytes that enter a pack, and for a standalone file both when it is sealed and after its upload.

## Cost

A throwaway test used one 26 MB file of 983,040 mostly random rows, with in-memory tables off. Old
and new code alternated three times on four cores that a fault run also used, so wall times varied
up to 2.5-fold within each. The table gives the process's CPU time per statement, in ms.

| Statement | Before | After |
|---|---|---|
| Scan of all columns | 75, 78, 80 | 77, 89, 72 |
| Scan of one column | 27, 22, 24 | 22, 30, 27 |
| One row by id | 12.2, 10.8, 10.3 | 9.0, 11.5, 9.6 |
| Write 10 rows | 3.6, 2.9, 3.1 | 5.1, 6.8, 5.2 |
| Rewrite the file | 503, 523, 314 | 389, 616, 411 |

Only the small write shows a cost above the noise, about 2 ms. An earlier pair of runs gave 82 and
109 ms for the full scan, so a cost of up to a third there is not ruled out.

With the faults damaging DuckDB's output again, 70 s of only cache faults (about 44,000 hits on files) had no
violation. `FileCacheTest` and `StagerTest` damage each kind of file directly.

## Spill files

A damaged spill file gave a wrong answer. A grouping of 12 million random keys ran with 100 MB of memory while 20 bits of its spill files were
flipped, and returned wrong sums without an error in two runs out of two.

| Option | Result |
|---|---|
| `temp_file_encryption`, whose AES-GCM tag covers each block | A statement that spills fails with "read-only crypto module", unless `httpfs` is loaded. Concluding from this that the setting was unusable was a mistake. |
| **The same with `force_mbedtls_unsafe`** | Detects the damage. The statement took 12.8 s of CPU time instead of 3.4 s (one run each). |
| Loading `httpfs` for OpenSSL's faster cipher | Not built. It would put a network client into the process that runs users' SQL. |

"Unsafe" refers to the random generator of the key, which protects no secret here. A statement that does not spill pays nothing.
A lost write that leaves an older, whole block in place is probably still not detected.
