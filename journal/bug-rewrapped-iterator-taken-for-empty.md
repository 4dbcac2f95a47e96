# A rerun commits no rows from an outer iterator that it wraps anew

- Ids: clients-1, clients-2
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the fixes of the clients
- Known issue: If a Java or Python transaction function wraps an iterator that was opened outside it in a new reader or iterator, a rerun after a conflict commits no rows, and an overwrite then only deletes.

## Symptom

The first run consumed the iterator, and got a conflict. The second run overwrote the table with no rows, and succeeded.

## Cause

Both clients recognize a consumed source by its identity, and each run passes a new object. Both manuals tell users to open the input inside the function.

## Fix

The client would have to refuse a rerun whose write is empty after an earlier run's had rows. That also refuses a correct rerun that finds its work done, so such a function would need a way to say so.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`OneShotInputTest.neverTakesAnIteratorThatEachRunWrapsForEmpty` and `test_never_takes_iterator_that_each_run_wraps_for_empty` are expected to fail.
