# A large table with a short fixed-width key cannot be rewritten

- Ids: storage-6
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing stored rows

## Symptom

Each rewrite with several outputs of a table with an INTEGER key failed with a binder error, so its deleted rows were
never erased.

## Cause

`OutputRanges` sliced the result of `create_sort_key`, which is a BIGINT and not a BLOB if the key fits in 8 bytes.

## Fix

It slices the key only if a range column has a variable length.

## Failed attempts

None.

## Cost

None.

## Tests

A warehouse in which the previous release kept failing gave the right rows after the upgrade, and was rewritten.
`RewriteLimitsTest.dividesRewriteByColumnOfAnyType` covers each type as key, clustering column and first column. It
failed without the fix for SMALLINT, INTEGER, FLOAT, DECIMAL(9,2) and DATE. The reproduction holds.
