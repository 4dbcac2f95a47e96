# COPY refuses infinite dates and timestamps

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

`COPY FROM` failed with "infinity cannot be stored", although `INSERT` stores it. So a table's own `COPY TO` output did not load, and neither did `date.max` through asyncpg's `copy_records_to_table`.

## Cause

`CopyRows` refused the text with which the decoders represent an infinity.

## Fix

It converts that text as the file readers do.

## Failed attempts

None.

## Cost

None.

## Tests

`CopyTest.loadsItsOwnOutputOfInfiniteDatesAndTimestamps` failed without the fix. The reproduction holds.
