# The footer and the keys of a large staged file were trusted

- Ids: leads-7
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the leads of other testers

## Symptom

Shown by tests only. False statistics became the file's bounds, and a repeated key was accepted. A scan also skipped
the row groups of a small file by their false statistics. The Java client writes none of these.

## Cause

The commit decoded only small staged files, checked the keys of at most 16,384 rows, and never compared statistics with
values; see false-staged-bounds.md.

## Fix

`ClientFiles` downloads a large file to the scratch disk, verifies its blocks, and decodes one column at a time, as an import does.

- The key columns are always decoded, and so is a `NOT NULL` column that the file declares optional. A repeated key or a NULL refuses the commit.
- A released client waits 60 s for its commit, however large the load. So the other columns are decoded only during the first 15 s.
- A column gets bounds only if it was decoded and the statistics of all its row groups hold. For a column without bounds, a scan ignores the
  footer's statistics, an Iceberg export rewrites the file, and compaction does not keep the file as it is.

A node remembers each result for 10 minutes, for the queries of the transaction and for retries. Files that are already committed keep their
bounds until they are rewritten.

## Failed attempts

None.

## Cost

The table has the times of two commits of 20 million rows and 360 MB each, from the client of 989b95bc. Each ran once, on one node with a
heap of 1 GiB, at a load average of up to 120 on 32 cores. The second column predates a cheaper hash of the keys.

| Table | 989b95bc | All columns | Keys only (a timeout of 0) |
|---|--:|--:|--:|
| Without a key | 0.2 and 0.4 s | 6.0 and 3.5 s | 1.4 and 0.6 s |
| With a `BIGINT` key | 0.4 and 0.3 s | 8.8 and 6.7 s | 3.3 and 1.2 s |

At these rates, the files beyond the first 0.6 to 1.5 GB of a commit prune only by their key until they are compacted, and an upsert of more than
400 to 1,000 million rows needs a longer request timeout. Neither size was run. A commit needs scratch space for 16 files.
In a rolling upgrade, a node of the previous release still trusts the statistics of row groups.

## Tests

`ClientFilesTest.ignoresFalseStatisticsOfLargeFile` and `refusesRepeatedKeyInLargeFile` were expected to fail, and pass.
`ExternalFilesTest.findsRowThatStatisticsOfStagedFileExclude`, `ExportPlanTest` and `CompactionProgressTest.computesBoundsOfLargeFileThatHasNone`
fail without the changes to the scan, the export and compaction.
