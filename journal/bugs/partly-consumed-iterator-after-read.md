# A rerun that has read can take the next rows of an outer iterator

- Ids: none
- Rank: 3
- Status: open
- Finder: a review of the check for consumed input
- Known issue: If a Java or Python transaction function takes only some rows of an iterator that was opened outside it, and it has read from the cluster or is called again after an exception, the next run commits the following rows instead; open the input inside the function.

## Symptom

A function runs a query, and writes `iterator.next()`. After a conflict it commits the second item, and never the first.

## Cause

The client sees a query and a write with other rows, exactly as from a function that increments a counter. Both manuals forbid such an iterator.

## Fix

None in the client, short of an opt-in for every function that reads and then writes. See [the decision](../ambiguous-input.md).

## Failed attempts

None.

## Cost

Not measured.

## Tests

`OneShotInputTest.neverTakesTheNextRowsOfAnIteratorAfterARead` is expected to fail.
