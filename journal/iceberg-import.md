# Importing an Iceberg table

## Problem

The user's 4 PB are in Iceberg. An import took 10,000 plain files, on one node and in one request, and refused Iceberg's files, because they can hold deleted rows and former names.

## Where a partial import lives

| Option | Verdict |
|---|---|
| One attempt, whose change set grows | 200,000 entries exceed a commit's metadata, and a dead node loses all work |
| A job record with its own manifests | New durable state, which cleanup, `verify` and backups would each have to learn |
| A branch | Lasts 24 hours at most, and 4 PB take longer |
| **A staging table that ordinary commits fill, and whose index the target then shares** | No new state. The table is visible under its own name meanwhile, and each import gives the target a new id, as a restore does. |

Each run clones the staging table, or else the target, under a new id. That refuses the late batches of an earlier run, so no check for duplicates is needed. Within a run, a batch has an idempotency key and may go to any node.

## Finding the difference

Storing the last imported snapshot and reading Iceberg's changelog would fail after that snapshot expires, and would miss local changes. Instead each entry names its source: a hash of the file, its delete files and its constants, and its live row count.
An entry stays if the snapshot has that source and no local delete may affect it. So a rerun, a later snapshot and an earlier one are the same operation, at the cost of listing both sides.
A column's id is its field id, so no mapping is stored. That [missed dropped columns](bugs/iceberg-import-keeps-incomplete-entries.md) at first.

## Reading a file

One download gives the checksums. The values are decoded too, because Iceberg's statistics are unverified and a table without bounds prunes nothing.
Deletes are resolved by position, so a file that an equality delete only might affect stays in place, and only files that lose rows are copied.

*Not built: constants in the entry.* Iceberg's writers store partition columns in the files, so only migrated Hive tables and defaults need them. Such files are copied, as Hive directories are.
A constant column needs a case in six places of the scan.

## Results

Two nodes with the `s3` profile, on 32 cores with a load of 50 to 90; single runs. Another table got 20 commits a second. Times are p50 / p99 in ms.

| Files of 4 to 7 KB | Time | Other commits; before |
|---|--:|--:|
| 9,900, decoded on virtual threads | 17.5 s | 74 / 483; 64 / 110 |
| 199,900, decoded on platform threads. The coordinator was killed after 70 s, and the rerun read 139,996. | 171 s | 75 / 172; 51 / 91 |
| The next snapshot of that table, with 100 files added and 100 removed | 15 s | 93 / 277 |

A file took 4.3 ms of CPU time. Tables that Spark wrote, with renamed, widened and nested fields, a changed partitioning, position deletes and deletion vectors, read equal in both (`SparkImportTest`).
Spark writes no equality deletes, so `IcebergImportTest` builds those with Iceberg's library.
