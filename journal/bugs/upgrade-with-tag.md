# No node starts on a 0.1.0 warehouse with a tag and no period

- Ids: operator-5
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools

## Symptom

Every start failed with `object tags/0000000000000001 already exists with different content`.

## Cause

A record of format version 1 does not say that its backup exists, so the node wrote it again, with another version in its trailer.

## Fix

An existing backup with the same payload counts as written.

## Failed attempts

None.

## Cost

None.

## Tests

`RetentionTest.opensFormatOneRecordWithTagAndWithoutPeriod` failed without the fix. The reproduction holds.
