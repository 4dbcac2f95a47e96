# The Python client refused nanoseconds beside the year 9999

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

A pandas object column with nanoseconds and the end date `9999-12-31` raised `OverflowError` or `ArrowInvalid`, without the column's name. Nothing was sent.

## Cause

[An earlier fix](python-coerces-temporal-objects.md) converts such a column to `timestamp[ns]`, which covers only the years 1677 to 2262.

## Fix

Such a column is sent as ISO 8601 text, which the node truncates except in a primary key.

## Failed attempts

None.

## Cost

Such a column also loads into a `VARCHAR` column.

## Tests

`test_sends_nanoseconds_beside_an_out_of_range_year` failed without the fix.
