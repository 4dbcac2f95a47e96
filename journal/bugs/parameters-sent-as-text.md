# The clients send decimal, timestamp and binary parameters as text, which changes their value

- Ids: clients-7, executor-9
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

`price > $1` with the decimal 9.996 missed 10.00. A timestamp lost its time against a DATE and its offset against a TIMESTAMP, and a `byte[]` matched nothing.

## Cause

Both clients sent these values as JSON strings. A string takes the type of its context, through a cast that rounds or truncates.

## Fix

The API accepts `{"type": ..., "value": ...}` wherever it takes parameters (`TypedParameter`). Both clients use it for every value that JSON lacks, also in lists.

## Failed attempts

None.

## Cost

An addition to the HTTP API. Older nodes refuse such a parameter, so nodes are upgraded before clients. Older clients still send strings. A [long fraction](long-decimal-parameter-fails.md) failed comparisons at first.

## Tests

`TypedParameterTest` and `test_parameter_keeps_its_type` failed without the fix. `QueryApiTest.refusesMalformedTypedParameter` covers bad input. Both reproductions hold.
