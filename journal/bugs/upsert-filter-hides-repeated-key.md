# The WHERE of ON CONFLICT DO UPDATE hides a repeated key

- Ids: none
- Rank: 3
- Status: fixed
- Found by: an independent tester (a model), testing SQL on both ports

## Symptom

If the first of two input rows of a key satisfied `WHERE` and the second did not, the statement succeeded. PostgreSQL fails with `21000`.

## Cause

Repeated keys were looked for only after `WHERE`.

## Fix

`InsertExecutor` applies the rows that another row of their key follows twice, so the existing check fails if one of them satisfies `WHERE`. That check's error now has the state `21000` instead of `22000`.

## Cost

One aggregation of the input's keys for an upsert with `WHERE`.

## Tests

The case with `WHERE excluded.trips = 1` in `DmlTest`.
