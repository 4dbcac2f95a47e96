# A JWT's times and large integers are misread

- Status: fixed
- Ids: tenants-13
- Rank: 3
- Found by: an independent tester (a model), testing row policies, tokens and quotas

## Symptom

A JWT whose `iat` was a day ahead was accepted, as was one with an `exp` near 2^61. An integer claim above 2^63 matched no row.

## Cause

`iat` was only clamped. The JWT library multiplies times by 1,000 without a check, and parses a large integer as a double.

## Fix

Claims and the range of times are read from the payload's own JSON. An `iat` more than 60 s ahead is refused.

## Cost

A new JWT's payload is parsed twice. Not measured.

## Tests

`JwtTest`: `grantsAnIntegerClaimOfAnySize` and `refusesTimesThatAreAheadOrOverflow`.
