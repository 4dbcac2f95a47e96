# pyarrow altered the values of pandas object columns

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the Python client

## Symptom

Nanosecond keys merged in a categorical column, or after a `date`. After a `date`, an offset was dropped. `[1, np.float16(2.5)]` stored 2.0.

## Cause

pyarrow infers one type for a column and coerces the other values. The client checked for a list of known coercions.

## Fix

`frames.py` [converts by value](../ambiguous-input.md).

## Failed attempts

Two extensions of that list.

## Cost

60 ms more for a million integer objects.

## Tests

`test_stores_each_value_of_an_object_column` and `test_refuses_object_key_that_would_lose_precision`.
