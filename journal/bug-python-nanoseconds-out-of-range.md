# The Python client refused nanoseconds beside the year 9999

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the clients and connectors
- Known issue: The Python client raises an overflow error for a pandas object column that has both nanoseconds and a year outside 1677 to 2262; round the values to microseconds.

## Symptom

A pandas object column with nanoseconds and the end date `9999-12-31` raised `OverflowError` or `ArrowInvalid`, without the column's name. Nothing was sent.

## Cause

[An earlier fix](bug-python-coerces-temporal-objects.md) converts such a column to `timestamp[ns]`, which covers only the years 1677 to 2262.

## Fix

Such a column could be sent as ISO 8601 text, which the node truncates except in a primary key.

## Failed attempts

None.

## Cost

None.

## Tests

Both cases of `test_sends_nanoseconds_beside_an_out_of_range_year` are expected to fail.
