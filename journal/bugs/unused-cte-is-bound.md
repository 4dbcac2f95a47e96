# A query is refused for an invalid view in a CTE that it never references

- Ids: none
- Rank: 3
- Status: open
- Finder: the cluster differential test, seed 4100372
- Known issue: A query is refused if a CTE that it never references names a missing table or an invalid view, where DuckDB ignores that CTE; remove the CTE.

## Symptom

`ADD COLUMN` makes a column of the view `a.v` ambiguous. `WITH unused AS (FROM a.v) SELECT 1` then gets `INVALID_SQL`, where DuckDB returns 1.
The minimized history lacks the view and gets `TABLE_NOT_FOUND`, for the same reason.

## Cause

`TableReferences` makes a scan of every table name, also in an unused CTE, and every scan is resolved before DuckDB binds the statement.

## Fix

Mark the scans that the main query cannot reach, and check only the right to read them.
Removing the CTE is not enough: `SandboxTest` requires that an unused CTE on an unreadable dataset is refused.

## Failed attempts

None; no fix was tried.

## Cost

None.

## Tests

`UnusedCteTest.ignoresAnInvalidViewInAnUnusedCte` is expected to fail. `bin/test-differential` still reports the seed.
