# An array of rows has DuckDB's text and JSON format

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

`array_agg((id, name))::text` gives `[(2, NULL)]` where PostgreSQL gives `{"(2,)"}`. The manual lists that cast as refused.
`to_jsonb` of the same array gives `[[2, null]]` instead of `[{"f1": 2, "f2": null}]`.

## Cause

`Casts.castValue` refuses only a single row. An array of anonymous rows has an opaque type, so `JsonConstructorRules` leaves it to DuckDB's `to_json`.

## Fix

`RowValues` recognizes any struct or opaque value that is computed from a row constructor or a whole row. Text conversions, the select list
and JSON constructors that do not know its fields refuse it. That also covers `coalesce` of rows, an element of such an array, `||` and `array_to_string`.

## Failed attempts

None was made: there was no time left to run the differential test on a change to every cast.

## Cost

None.

## Tests

`RowArrayTest`. Its two earlier tests failed without the fix.
