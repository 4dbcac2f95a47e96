# A parameter of type `character` keeps its trailing spaces

- Status: fixed
- Ids: pgwire-8
- Rank: 3
- Found by: an independent tester (a model), testing the PostgreSQL port

## Symptom

A `bpchar` parameter `'a  '` did not equal the text `'a'`, and was stored with three characters.

## Cause

All string types were treated alike. PostgreSQL removes the padding in a conversion to text, and ignores it in comparisons.

## Fix

Bind refuses a `bpchar` parameter or array element with trailing spaces with `0A000`, as the type `character(n)` is refused.

## Failed attempts

None.

## Tests

`ParameterTypeTest.refusesACharacterParameterWithPadding`.

## Cost

The refusal.
