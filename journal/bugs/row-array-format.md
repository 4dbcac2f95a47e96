# An array of rows has DuckDB's text and JSON format

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the clients and connectors
- Known issue: On the PostgreSQL port, an array of rows that is cast to `text` or `text[]` has DuckDB's format, and `to_jsonb` of an array of anonymous rows, such as `array_agg((a, b))`, gives arrays instead of objects; use `jsonb_agg` of a subquery's row.

## Symptom

`array_agg((id, name))::text` gives `[(2, NULL)]` where PostgreSQL gives `{"(2,)"}`. The manual lists that cast as refused.
`to_jsonb` of the same array gives `[[2, null]]` instead of `[{"f1": 2, "f2": null}]`.

## Cause

`Casts.castValue` refuses only a single row. An array of anonymous rows has an opaque type, so `JsonConstructorRules` leaves it to DuckDB's `to_json`.

## Fix

Both could refuse the values that the select list refuses as "a row as a column".

## Failed attempts

None was made: there was no time left to run the differential test on a change to every cast.

## Cost

None.

## Tests

Both tests of `RowArrayTest` are expected to fail.
