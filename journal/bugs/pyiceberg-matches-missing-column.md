# After `ADD COLUMN`, PyIceberg matched every older row with `!=`

- Status: fixed
- Rank: 1
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** `status != 'ok'` returned 300,001 rows instead of 1, and so did `NOT LIKE`. A small file, which is rewritten, gave the right answer. Spark was right. 0.3.0 does the same.

**Cause.** The export referenced a file that lacks the column. For such a file PyIceberg 0.11 evaluates the filter on Python's `None`, which differs from every value.

**Fix.** The export rewrites each file that lacks a column, as it does for a dropped or widened one.

**Failed attempts.** None. Null counts in the manifest were rejected without a run, since Iceberg does not prune `!=` by them.

**Cost.** After `ADD COLUMN`, each exported version rewrites the older files until compaction has replaced them, also for Spark. For a large table that takes as long as after `DROP COLUMN`. It was not measured.

**Tests.** `ExportPlanTest.rewritesFileThatLacksAColumn`, and `test_filters_column_that_a_large_file_lacks` with PyIceberg. `TableExportTest` no longer expects such a file to be referenced.
