# A computed list element beside an integer literal is not rounded

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

Over HTTP, `INSERT INTO t (n) SELECT unnest([v / 3, 0]) FROM s` gets `INVALID_DATA`. `989b95bc` rounds the quotient.

## Cause

A list counted as computed [only if all its elements did](copied-struct-field-rounded.md).

## Fix

NULL and integer literals of up to 7 digits do not count, since rounding does not change them.

## Failed attempts

At first, `unnest([5, id - 1])` then stored 5 as true. Every value for a `BOOLEAN` column is now checked, whatever its origin.
## Cost

A computed number other than 0 and 1 needs a cast for a `BOOLEAN` column.

## Tests

`CopiedValueTest.roundsAComputedListElementBesideAnIntegerOrNull` and `storesNoOtherNumberThanZeroAndOneAsABoolean` failed without the fix.
