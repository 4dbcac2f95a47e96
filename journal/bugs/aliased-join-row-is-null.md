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

The row is refused. For one matched and one unmatched row, `count(j)` is 2 in PostgreSQL 15 and 1 in PostgreSQL 18.6, so either result is wrong for some users.

## Failed attempts

The first fix followed PostgreSQL 15.

## Cost

None.

## Tests

`NameResolutionTest.refusesTheRowOfAnAliasedJoinInAnOuterJoin`.
