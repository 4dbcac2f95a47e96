# A timestamp expires although its version is retained

- Ids: history-6
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the commit protocol under faults

## Symptom

The timestamp of a tagged version got `VERSION_EXPIRED` once the next version had expired. A timestamp before the year -290,000 got `INTERNAL`.

## Cause

Only the next version's index record told until when a version was the latest, and expiry removed it. The conversion to microseconds overflowed.

## Fix

Expiry copies that time into the predecessor's record, so a `timestamp` read no longer pins the next version. Earlier timestamps are clamped.

## Failed attempts

None.

## Cost

An optional field in the version index. Times that an earlier release has already removed stay unknown.

## Tests

`HeadEditorTest.findsVersionByTimeAfterItsSuccessorsExpire` and `findsNoVersionAtEarliestInstant` failed without the fix. The reproduction holds.
