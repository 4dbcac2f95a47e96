# The CLI's JSON output puts a value under the name of another column

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools and the clients

## Symptom

`lockstep sql --format json "SELECT 1 AS a, 2 AS a, 3 AS a_1"` printed 2 for `a_1`.

## Cause

The name that `ResultTable` generated for a repeated column avoided only the names of earlier columns.

## Fix

A generated name avoids all column names.

## Failed attempts

None.

## Cost

None.

## Tests

`ClientCommandsTest.jsonOutputKeepsTheValueOfEachUniqueColumnName`. The command printed the wrong value before the fix.
