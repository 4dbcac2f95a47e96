# A fast clock on the node that creates the warehouse dates later versions ahead

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing [the store's clock as a tie-breaker](two-clocks-disagree.md)

## Symptom

Of two nodes, the first to start was 20 s ahead. Although the other node and the store were right, commits got a time in the future
until those 20 s had passed, so a `timestamp` of the present did not select them.

## Cause

Version 0 took the wall clock of the node that created the warehouse, before any other clock was known, and version times never decrease.

## Fix

The listing that precedes the creation reveals the store's clock. Version 0 gets that time if the node is more than 1 s ahead of it.

## Failed attempts

None.

## Cost

No request. A slow store clock backdates the empty version 0, and no other. Commits before any other node has reported had [the same bug](lone-sequencer-dates-ahead.md).

## Tests

`WarehouseTest.datesFirstVersionByEarlierOfNodeAndStoreClocks` failed without the fix.
On two real nodes, the first commit was dated 11 s ahead without it. With it, five commits across two failovers had the right time.
