# The row of an aliased join without a match is NULL

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

In `a LEFT JOIN (b JOIN c USING (k)) j`, `row_to_json(j)` is NULL and `count(j)` skips the row. PostgreSQL 15 has a row of NULL fields.

## Cause

`Scope` treated the join as it does a table.

## Fix

An aliased join is never null-extended.

## Failed attempts

None.

## Cost

None.

## Tests

Both cases of `NameResolutionTest.keepsTheRowOfAnAliasedJoinThatHasNoMatch` failed without the fix.
