# The bounds of an imported file keep a dropped column's values

- Status: fixed
- Ids: history-4
- Rank: 3
- Found by: an independent tester (a model), testing erasure

## Symptom

Eight days after a column of an imported file was dropped, the live checkpoint still had its maximum.

## Cause

A dropped column leaves the metadata when its file is rewritten, and an imported file is not rewritten for that.

## Fix

The hourly erasure check of an unkeyed table replaces such entries. The file stays, and the bounds of its dropped columns become unbounded (`ImportBounds`).

## Cost

One listing of the imports per hour for a table with a dropped column, and one count of each affected file's live rows. Not measured.

## Tests

`ErasureTest.erasesBoundsOfDroppedColumnOfImportedFile`.
