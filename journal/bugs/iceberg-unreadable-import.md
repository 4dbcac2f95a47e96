# An imported file makes a table unreadable in PyIceberg or Spark

- Ids: clients-13
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

PyIceberg failed on an imported file with a time zone other than UTC, a duration, a period or a 256-bit decimal, or with `#` or `?` in its key. Spark failed on booleans in version 2 data pages.

## Cause

`FileChecker` compared only Parquet types. pyarrow restores the types in the footer's `ARROW:schema`, PyIceberg parses a location as a URI, and Spark's vectorized reader lacks RLE values.

## Fix

Exports reference no imported file, only a rewrite of it; see [imported files](../iceberg-export.md#imported-files).

## Failed attempts

The first fix listed the properties of a file that readers fail on, and rewrote only those files. Two silent errors remained: PyIceberg returned 0 of 3 rows
for a file with empty data pages, and every reader returned the new values of a file that had changed behind an intact footer.

## Cost

The first export of an imported table rewrites it, and the store keeps that copy.

## Tests

`TableExportTest.failsOnReplacedImportedFileAndRetriesLater` and `sharesCopyOfImportedFileBetweenVersionsAndNodes`, and the `test_reads_imported_` tests in `test_pyiceberg.py`.
