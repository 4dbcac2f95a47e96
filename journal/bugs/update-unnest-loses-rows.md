# An UPDATE with unnest loses one row of an unkeyed table and duplicates another

- Ids: none
- Rank: 2
- Status: fixed
- Found by: an independent tester (a model), testing writes that read

## Symptom

On the rows `(1, NULL), (2, 'a,b'), (3, 'c')` of a table without a key, `UPDATE t SET tags = unnest(string_to_array(tags, ','))` succeeds and leaves the ids 2, 2 and 3.
With a key, with a WHERE that cannot be stored, or in `ON CONFLICT DO UPDATE`, a row whose list is empty is not updated. DuckDB and PostgreSQL refuse these statements.

## Cause

The values go into a select list, where `unnest` is valid. `ChangeApplier.applyReplacement` compared only the total number of changes with the number of matching rows, so a row without a result and a row with two cancelled.

## Fix

`ChangeQuery.bindAssignments`, which every `SET` passes through, refuses `unnest` and its macros outside a subquery. The comparison of the counts stays as a second check.

Window functions stay valid in UPDATE and DO UPDATE, although DuckDB refuses them: they yield one value for each row, and 0.3.0 accepts them.

## Failed attempts

The first check took `(values, ...)` after a function name for a subquery, and missed an `unnest` behind a column named `values` (alast-2). `VALUES` now starts a query only before a parenthesis.

## Cost

An `unnest` of lists that all have one element is refused too. Write `list[1]`.

## Tests

`StatementSyntaxTest.refusesUnnestInAnAssignment` failed without the fix. `acceptsAWindowFunctionAndUnnestInASubqueryOfAnAssignment` is its control.
