# An upload to a node with a full disk got `INTERNAL`

- Ids: testreview-1, N24
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the changes to tests

## Symptom

A multipart commit whose file had to be spooled got a 500 that is not retryable, also as the retry of a committed key.

## Cause

`UploadedParts.spoolContent` threw a checked `IOException`, and `Dispatcher` maps only the unchecked one.

## Fix

A failure to write the spool file is `UNAVAILABLE`. A failure to read the part is the client's error.

## Failed attempts

None.

## Cost

None.

## Tests

`InterruptedRequestTest.answersARetryableErrorIfAnUploadCannotBeSpooled` failed without the fix. It removes the directory instead of filling
the disk. Both reproductions, which fill a disk, hold.

The fix missed [gzip Parquet inputs](gzip-parquet-on-full-disk.md).
