# After ADD COLUMN, compaction exhausts the heap of every node

- Ids: storage-4
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing stored rows

## Symptom

A table of 1.7 million rows gained 70 columns. Each node that rewrote its file exited with `OutOfMemoryError`, also
after a restart.

## Cause

`TableRewriter` chose the in-memory path, its reservation and the number of outputs from the recorded sizes of the
inputs. Those cover only the columns that a file holds, but the rewrite allocates all columns of the current schema.

## Fix

The rewrite adds 8 bytes for each value of a column that an input lacks.

## Failed attempts

None.

## Cost

Such a rewrite has more outputs, and runs in DuckDB more often. Not measured.

## Tests

`RewriteLimitsTest.countsColumnsThatInputsLack` failed without the fix. The reproduction holds.
