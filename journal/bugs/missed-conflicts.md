# Four conflicts were missed, and one was invented

- Ids: transactions-13, transactions-17, transactions-18
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing transactions and DML

## Symptom
1. A delete of 0.0 also removed a concurrently appended -0.0 that its condition rejected.
2. `DROP SCHEMA ... CASCADE` dropped a view that a later commit had replaced.
3. `RENAME TO` committed after a later `DROP COLUMN`.
4. A declared read with a subquery on `now()` missed the deletion of a row that had matched earlier.
5. A condition with `dataset.table.column` conflicted with any unrelated row.

## Cause
In 1 to 4 the commit did not record the read: the deleted values, the view, the schema, or all rows of the subquery's table. In 5 the stored condition
could not bind the three-part name, and a failing condition counts as a conflict.

## Fix
Each read is recorded. Deleted values are recorded only for rows with a zero or NaN in a float column, since only those equal a row that a condition can
tell apart. The check that a statement changes all equal rows compares signs too. The row condition drops the dataset from such names.

## Failed attempts
None.

## Cost
One more query for a delete by value on a table with float columns. Not measured.

## Tests
All six tests of `ConflictRuleTest` failed without the fixes. The three reproductions hold.
