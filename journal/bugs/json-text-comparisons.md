# JSON text in a list is rounded, and a JSON comparison changes another comparison

- Status: fixed
- Ids: planner-2, planner-3
- Rank: 2
- Found by: an independent tester (a model), testing the planner

## Symptom

An element of `doc ->> '$.readings[*]'`, or a struct field from `->>`, was rounded when compared with an integer, so a `DELETE` of 50 removed 50.4.
`ORDER BY from_json(...).t` put 100.8 before 9. Beside `doc.weight > 0`, the comparison `release = 5` of a plain `VARCHAR` gave other rows than alone.

## Cause

`JsonComparisons` followed JSON text only in columns of type `VARCHAR`, and not into lambdas. After one refused comparison, `JsonNumbers` cast every number that is compared with any text.

## Fix

The check follows any type that holds text, and the parameters of lambdas. It counts `from_json` and the functions of maps as extractions.
A number that is compared with text keeps its cast only if the check refuses the statement without it.

## Test

Nine lines of `JsonComparisonTest`.

## Cost

A statement that needs these casts, and compares text with a number, is planned up to twice more for each such number. Not measured.
The check did not trace single columns; see [the later fix](json-text-column-changes-comparison.md).

## Stored results

Rows that were chosen by comparing an integer with an element of a list or struct from `->>`, or by ordering a JSON field of `from_json` or of a map.
