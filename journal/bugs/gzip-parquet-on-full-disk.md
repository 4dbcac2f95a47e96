# A gzip Parquet input got a client error when the temporary directory was full

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes for full disks

## Symptom

With a full `java.io.tmpdir`, the upload of a valid `.parquet.gz` file got `INVALID_DATA`, which is not retryable: "cannot read the input:
No space left on device". Nothing was applied.

## Cause

`ParquetRows.decompressFile` threw the same `IOException` for its temporary file as for its input, and readers report that as invalid input.

## Fix

`TemporaryCopy` throws `UncheckedIOException` if it cannot create or write the file, which a node reports as `UNAVAILABLE`.

## Failed attempts

None.

## Cost

None.

## Tests

`TemporaryCopyTest.doesNotBlameTheInputForAFailedWrite` failed without the distinction. It closes the file instead of filling a disk.
