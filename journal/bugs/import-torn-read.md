# An import mixes two versions of a replaced object

- Ids: services-4
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the external services

## Symptom

A file was replaced during its import, which committed rows that neither version had.

## Cause

`ObjectReader.downloadRange` sent one GET for each 16 MiB, and compared no ETags.

## Fix

A download whose responses differ in their ETag fails with `UNAVAILABLE`, so a retry reads the new version.

## Failed attempts

None.

## Cost

No further requests.

## Tests

`S3FaultTest.failsADownloadWhoseObjectIsReplacedBetweenRanges` failed without the fix. `services_import_torn_read.py` holds.
