# The row of an outer join is refused in a query that groups by its columns

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

`SELECT to_json(c), count(*) FROM e LEFT JOIN c ON ... GROUP BY c.id, c.name` fails with `42803`. `989b95bc` answers.

## Cause

The hidden match marker is not among the group keys.

## Fix

PostgreSQL accepts this form only for a table with a primary key. A key is never NULL, so such a table needs no marker.

## Failed attempts

None.

## Cost

None.

## Tests

`NameResolutionTest.selectsTheRowOfAnOuterJoinThatIsGroupedByItsColumns` failed without the fix.
