# The fingerprint of an Arrow upload could stop a node

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the memory of loads

## Symptom

A node with a 1 GiB heap exited on `OutOfMemoryError` under ten uploads of 60 MB values with `"compare": "operations"`, which the Python
client's transaction functions send. It also exited under one upload of 16,384 rows, of which eight had 60 MB.

## Cause

Two gaps in the [reservations of loads](memory-outside-budget.md). The fingerprint of only the operations was computed outside `LoadQueue`.
Eight threads hashed slices of a batch, while the load had reserved the heap of one row.

## Fix

The fingerprints of compared and of pending operations run as loads. A batch whose rows can exceed 1 MiB is hashed on one thread, with the same
result.

## Failed attempts

None.

## Cost

A replay of a large Arrow upload can wait for memory. Speed was not measured.

## Tests

`UploadMemoryTest.reservesMemoryToCompareTheOperationsOfAnArrowUpload` and `InputMemoryTest.copiesLongRowsOnlyOnTheThreadThatReservedThem` failed
without the fix. With it, a real node loaded both inputs. The reservation for pending operations has no test of its own.
