# Some heap of requests is outside the memory budget

- Ids: N18
- Rank: 1
- Status: open
- Finder: an independent tester (a model), testing the known issues
- Known issue: Loads and imports are outside the memory budget, so several very wide Parquet files at once can exhaust a small heap, and the node then exits.

## Symptom

A node exits on `OutOfMemoryError`. The single requests that were shown to cause one are refused now (`bug-one-request-stops-node.md`, `bug-
wide-parquet-stops-node.md`), and large loads take turns (`bug-uploads-freeze-node.md`). Their sum is still not bounded by one budget.

## Cause

Staging reserves nothing. Each large load holds row groups, and for Parquet up to a quarter of the heap in pages; an import converts eight
files at once, without a permit. The translation of PostgreSQL statements and the queries of DML hold no scheduler slot.

## Fix

`Stager` and the input readers need a lease of `MemoryBudget`, and a reservation that waits instead of failing, so that parallel loaders are
not refused.

## Failed attempts

A plain reservation for each load was rejected on paper: with a 1 GiB heap, a few loads would fill the share of large requests, and every
further load and large query would get 429. Permits bound the number of loads instead.

## Cost

None.

## Tests

`LargeLoadTest.reservesTheRowsThatItHolds` is expected to fail.
