# Two deletes with long IN lists stop all commits

- Ids: transactions-3
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing transactions

## Symptom

Two disjoint deletes of 50,000 ids on one base kept every carrier thread of the sequencer busy for over a minute.

## Cause

`Filter.mayOverlap` compared every pair of operands, once for each resend of the request, and also in the serial section.

## Fix

`FilterOverlap` indexes a long list of ranges, and answers "may overlap" after 4 million steps, which only lists of tuples or of
millions of values reach. The sequencer leaves costly comparisons to the writer, and a resend joins the first copy; see
[the retry storm](retry-storm.md).

## Failed attempts

None.

## Cost

Two large concurrent conditions need one more validation round. Not measured.

## Tests

`FilterTest.comparesLongInListsExactly` and `leavesLongListsOfTuplesUndecided` timed out without the fix.
`findsSameOverlapInIndexedListAsInItsOperands` checks the index. The reproduction holds on four cores, with no gap in other commits.
