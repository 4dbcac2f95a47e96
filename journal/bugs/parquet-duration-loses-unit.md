# A Parquet duration loads as a number without its unit

- Ids: none
- Rank: 2
- Status: fixed
- Finder: a review of the file readers (a model)

## Symptom

A Parquet column of durations loaded into BIGINT as a count of its unit. Files in milliseconds and in nanoseconds could therefore be mixed in one column. The same data as Arrow was refused.

## Cause

Parquet has no duration type. Writers store a plain integer, and the unit only in the footer's Arrow schema, which loads did not read.

## Fix

Uploads and imports refuse a file whose recorded Arrow schema has a duration. Files that are already imported are read as before.

## Failed attempts

None.

## Cost

Such a column must be converted to a number before it is written.

## Tests

`AlteredValuesTest.refusesParquetDurationWhoseUnitWouldBeLost` failed without the fix. `test_pyiceberg.py` no longer imports a duration.

The first fix also refused an unnamed pandas index of durations, which is not loaded. `AlteredValuesTest.ignoresUnnamedPandasIndexOfDurations` failed with it.
