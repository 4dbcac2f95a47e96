# A query is refused for an invalid view in a CTE that it never references

- Ids: none
- Rank: 3
- Status: fixed
- Finder: the cluster differential test, seed 4100372

## Symptom

`ADD COLUMN` makes a column of the view `a.v` ambiguous. `WITH unused AS (FROM a.v) SELECT 1` then gets `INVALID_SQL`, where DuckDB returns 1.
The minimized history lacks the view and gets `TABLE_NOT_FOUND`, for the same reason.

## Cause

`TableReferences` makes a scan of every table name, also in an unused CTE, and every scan is resolved before DuckDB binds the statement.

## Fix

A scan that the main query cannot reach (`Scan.isUnused`) may be missing or invalid. The right to read it is still checked.

## Failed attempts

None.

## Cost

Such a statement runs in DuckDB if a table is missing.

## Tests

`UnusedCteTest.ignoresAnInvalidViewInAnUnusedCte` was the expected failure.
