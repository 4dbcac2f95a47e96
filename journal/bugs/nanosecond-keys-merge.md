# Keys that differ below a microsecond are merged

- Ids: N9b
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the known issues

## Symptom

An upsert of three such keys succeeded, and left one row.

## Cause

`Temporals` truncates to microseconds, and then the last row of a key wins.

## Fix

`ValueConverter` refuses a nonzero fraction of a microsecond in a primary key column. Looking for collisions within a file would miss those with other commits. The JSON fast path leaves longer key texts to the converter.

## Failed attempts

None.

## Cost

Writers of such keys, for example of `Instant.now()`, must truncate them. Speed was not measured.

## Tests

`AlteredValuesTest.refusesTextWithAFractionOfAMicrosecondOnlyInAKey` and `refusesTypedKeyWithAFractionOfAMicrosecond` failed without the fix. `known_nanosecond_keys_merge_rows.py` holds.
