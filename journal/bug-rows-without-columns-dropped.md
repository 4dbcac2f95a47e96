# Rows without any column are dropped from a DataFrame or Arrow table

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the clients and connectors
- Known issue: A DataFrame or Arrow table that has rows but no columns is committed as no rows, instead of as rows of NULLs or an error.

## Symptom

`Append` of an Arrow table with two rows and no columns succeeded and added nothing. So did a DataFrame with three such rows.

## Cause

`ArrowCursor` counts no rows in a batch without columns, because the input's size would not limit their number.

## Fix

`ArrowCursor` would have to refuse such a batch, and the Python client such a DataFrame, whose row count pyarrow may drop. No fix was tried.

## Failed attempts

None.

## Cost

None.

## Tests

`test_never_drops_rows_without_columns` is expected to fail.
