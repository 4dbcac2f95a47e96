# `timestamptz + interval` applies the months last

- Ids: postgres-3
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

In UTC, the start of March plus `interval '1 month -1 second'` was March 28.

## Cause

DuckDB's TIMESTAMPTZ addition applies a negative time part before the months. Outside UTC, the translator added months and days in one step.

## Fix

In UTC, an interval that can have months and another field is added to the value as a TIMESTAMP, also in `generate_series` with a constant step.
Elsewhere the months, the days and the time are three steps.

## Failed attempts

None.

## Cost

Outside UTC, an interval that is not constant costs two more zone conversions for each row; not measured.

## Tests

`DialectTest.addsTheMonthsOfAnIntervalFirst` failed without the fix. The reproduction holds. See also `time.sql` of the differential test.
