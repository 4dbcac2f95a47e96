# An insert-only MERGE is refused if its source has the target's name

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of SQL answers

## Symptom

`MERGE INTO a.t USING (...) t USING (id) WHEN NOT MATCHED THEN INSERT ...` gets `INVALID_SQL`. DuckDB accepts it.

## Cause

The clause becomes an anti join, after which DuckDB hides every item with the alias of the right side. `TableRenamer` instead saw both sides, and found `t` ambiguous.

## Fix

`TableReferences` renames the right table of a semi or anti join whose sides have one alias. `TableRenamer` removes that side from the scope after the join.

## Failed attempts

None.

## Cost

None.

## Tests

All four cases of `DuplicateTableNameTest.insertsFromASourceWithTheNameOfTheTarget` failed without the fix.
