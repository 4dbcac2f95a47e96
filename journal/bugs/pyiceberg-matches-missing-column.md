# After `ADD COLUMN`, PyIceberg matched every older row with `!=`

- Status: fixed
- Rank: 1
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** `status != 'ok'` returned 300,001 rows instead of 1, and so did `NOT LIKE`. A small file, which is rewritten, gave the right answer. Spark was right. 0.3.0 does the same.

**Cause.** The export referenced a file that lacks the column. For such a file PyIceberg 0.11 evaluates the filter on Python's `None`, which differs from every value.

**Fix.** The export for PyIceberg rewrites each file that lacks a column, as it does for a dropped or widened one.

**Failed attempts.** None. Null counts in the manifest were rejected without a run, since Iceberg does not prune `!=` by them.

**Cost.** At first, every exported version rewrote the older files, for all readers. Now only PyIceberg gets rewrites, and all versions share them: [work-on-many-files](../work-on-many-files.md).

**Tests.** `ExportPlanTest.referencesFileThatLacksAColumnUnlessItIsUnusable`, and `test_filters_column_that_a_large_file_lacks` with PyIceberg.
