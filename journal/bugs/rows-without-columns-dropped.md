# Rows without any column are dropped from a DataFrame or Arrow table

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

`Append` of an Arrow table with two rows and no columns succeeded and added nothing. So did a DataFrame with three such rows.

## Cause

`ArrowCursor` counted no rows in a batch without columns, because the input's size would not limit their number.

## Fix

`ArrowCursor`, which reads all Arrow input of nodes and of the Java client, refuses such a batch with `INVALID_DATA`.
The Python client raises `ValueError` for such a DataFrame, because pyarrow drops its row count. Input with neither rows nor columns is still accepted.

## Failed attempts

None.

## Cost

None.

## Tests

`test_never_drops_rows_without_columns` and `test_refuses_frame_with_rows_but_no_columns` failed on a real cluster without the fix.
`ArrowWithoutColumnsTest` covers the cursor.
