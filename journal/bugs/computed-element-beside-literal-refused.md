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

None.

## Cost

Such a literal other than 0 and 1 becomes true in a `BOOLEAN` column, as it does beside a computed branch of a `CASE`.

## Tests

`CopiedValueTest.roundsAComputedListElementBesideAnIntegerOrNull` failed without the fix.
