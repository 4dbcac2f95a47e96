# Pending deletes with thousands of OR operands stall the scans of their table

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing the fixes of stored rows
- Known issue: After dozens of deletes that each spell out thousands of composite keys as `(a = 1 AND b = 2) OR ...`, scans of that table can take minutes until compaction has applied them; the form `(a, b) IN (...)` is not affected.

## Symptom

A table of 1 million rows got 41 deletes of 10,000 such operands each. On a busy machine and with a 1 GiB heap,
`count(*)` had not answered after 300 s. A second one gave the right count after 90 s more. With `(a, b) IN (...)`,
the count took 0.2 s.

## Cause

`Junction` tests each block of rows against every operand. The compiled filters also seem to exceed the cache together,
at an estimated 600 bytes for each operand: a thread dump showed a scan compiling one again, for the bounds of a segment.

## Fix

A list of composite keys needs a compact form with a hash lookup, as a list of single values has. Alternatively, such a
DELETE can be evaluated when it commits, as the `IN` form is.

## Failed attempts

The operands were arranged as a search tree on their most selective column. A row then took fewer than 100 tests and the
results matched a model, but `count(*)` still had not answered after 140 s. It was not kept.

## Cost

None so far.

## Tests

`LongDisjunctionTest.testsFewOperandsForOneRow` is expected to fail.
