# The Python client altered values in a pandas object column of dates or times

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

Each of these commits succeeded:

- `45000.5` below a datetime, as in a spreadsheet with an unformatted cell, was stored as `1970-01-01 00:00:00.045`, and `5` below a date as `1970-01-06`. A number alone is refused in such a column.
- Two rows whose `pandas.Timestamp` keys differ by a nanosecond became one row. In a `datetime64[ns]` column they are refused.
- A `datetime.time` lost its offset.

## Cause

pyarrow infers one type for an object column. It takes a number for a count of that type's unit, and infers microseconds and no zone for a time.

## Fix

`_convert_frame` raises `ValueError` for such a number or zone before anything is sent. It sends a column that has nanoseconds in that unit, so the node's rules apply.
A Parquet file or Arrow table that was made from the frame has already lost these values.

## Failed attempts

None.

## Cost

One pass in Python over each object column of dates or times; not measured. An object column with nanoseconds is refused if it also has a year outside 1677 to 2262.

## Tests

All cases of `test_rejects_value_that_pyarrow_would_alter` and `test_sends_nanoseconds_of_an_object_column` failed without the fix.
