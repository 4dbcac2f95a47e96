# The Python client drops the time of day in a column that mixes dates and datetimes

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools and the clients

## Symptom

A pandas column with `date(2027, 1, 1)` and `datetime(2027, 1, 2, 12, 30)` was committed to a TIMESTAMP column as two midnights.

## Cause

pyarrow infers a date type for an object column that starts with a date, and truncates its datetimes without an error.

## Fix

`_check_temporal_value` raises `ValueError` before anything is sent. A Parquet file that pandas has written has already lost the time.

## Failed attempts

None.

## Cost

One pass in Python over each date column of a DataFrame; not measured.

## Tests

`test_rejects_time_of_day_in_a_column_of_dates` failed without the fix.
