# Listed files of an Iceberg table import wrong rows

- Status: fixed
- Rank: 1
- Found by: a model in the role of a user

**Symptom.** The refusal of a table's directory advised listing its current files. After `speed` was renamed and added again, Iceberg read `(60, NULL)` and the import `(NULL, 60)`. A merge-on-read table of 900 rows imported 1,100.

**Cause.** Only directories were checked for a log. A current file still has its deleted rows and the column names of its time.

**Fix.** Imports and `lockstep commit` check the ancestors of listed files too, and the error advises exporting the table. Iceberg's metadata can lie outside the import prefix, so an import also refuses a file
with Iceberg's schema in its footer, or with field ids below a `data` directory: PyIceberg writes only the ids. The committed files of a Spark stream stand alone, and can still be listed.

**Cost.** Two LIST requests for each directory above a listed file, up to 64 at a time. A Delta table whose log is outside the import prefix is not recognized.

**Tests.** `ForeignFilesTest.refusesFilesBelowATransactionLog` and `refusesIcebergFilesWithoutTheirMetadata`, and `ClientCommandsTest.refusesAPartitionOfADeltaTable`.

**Stored results.** An import of listed files of an Iceberg, Delta or Hudi table could include deleted rows, or values under a column's former name. Load the table again.
