# Pending deletes with thousands of OR operands stall the scans of their table

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of stored rows

## Symptom

A table of 1 million rows got 41 deletes of 10,000 such operands each. On a busy machine and with a 1 GiB heap,
`count(*)` had not answered after 300 s. A second one gave the right count after 90 s more. With `(a, b) IN (...)`,
the count took 0.2 s.

## Cause

`Junction` tested each block of rows against every operand. The compiled filters also seem to exceed the cache together,
at an estimated 600 bytes for each operand: a thread dump showed a scan compiling one again, for the bounds of a segment.

## Fix

Over 256 operands of an OR that compare the same columns with single values become a `KeyList`. It sorts the stored operands and compiles none of them. A list of each column's values selects the candidate rows, and a binary search decides each.
Operands of other forms, such as ranges, are still tested one by one.

## Failed attempts

The operands were arranged as a search tree on their most selective column. A row then took fewer than 100 tests and the
results matched a model, but `count(*)` still had not answered after 140 s. It was not kept.

## Cost

Such a list prunes files by the values of each column, no longer by their combinations.

## Tests

`LongDisjunctionTest.testsFewOperandsForOneRow` failed without the fix. `RandomScanTest.matchesModelWithLongListsOfCompositeKeys` compares scans and deletes with a model, for nine types.
On one node with a 1 GiB heap, the count after 41 such deletes on 1 million rows took 2.5 s, and 0.5 s the second time (one run).
