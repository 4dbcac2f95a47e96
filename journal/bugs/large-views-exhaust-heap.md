# Large views stop the nodes, the sequencer included

- Ids: containment-10
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing containment

## Symptom

About 20 views of 4 MB each stopped the nodes with `OutOfMemoryError`. After a restart, one-row appends to that dataset
stopped them again.

## Cause

A view's text is in a leaf of its dataset's relation tree. Leaves were split by their number of items only, so each
commit to a table copied up to 31 neighboring views. Nothing limited their length.

## Fix

`Tree` splits a leaf at 1 MiB, so the first commit separates views that are already stored. `ViewLimits` refuses a view
above 1 Mi characters, and a long one that takes its dataset's views above 8 Mi.

## Failed attempts

None.

## Cost

Longer views can no longer be created. Creating a view above 16 Ki characters lists its dataset. The format is
unchanged.

## Tests

`TreeTest.copiesNoLargeNeighborOfEditedItem` and `StoredSizeTest.limitsLengthOfViews` failed without the fix. The
reproduction holds.
