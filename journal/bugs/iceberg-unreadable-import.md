# An imported file makes a table unreadable in PyIceberg or Spark

- Ids: clients-13
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

PyIceberg failed on an imported file with a time zone other than UTC, a duration, a period or a 256-bit decimal, or with `#` or `?` in its key. Spark failed on booleans in version 2 data pages.

## Cause

`FileChecker` compared only Parquet types. pyarrow restores the types in the footer's `ARROW:schema`, PyIceberg parses a location as a URI, and Spark's vectorized reader lacks RLE values.

## Fix

The export rewrites such files. `RecordedArrowTypes` lists the types that PyIceberg accepts, so an unknown one causes a rewrite too. An export that already exists is not rebuilt.

## Failed attempts

None.

## Cost

These files are copied once for each export. Speed was not measured.

## Tests

`test_reads_imported_column_of_unusual_type`, `test_reads_imported_file_with_delimiter_in_its_key` and `test_rewrites_booleans_that_spark_cannot_decode` in `test_pyiceberg.py` failed without the fix. The PyIceberg reproduction holds; the one with Spark was not run.
