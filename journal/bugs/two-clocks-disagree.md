# Of two clocks that never agreed, the slower one labels versions

- Ids: history-4
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the commit protocol under faults

## Symptom

With two nodes, of which one has had a slow clock since it started, versions get that clock's time, so a `timestamp` read includes later commits.

## Cause

Two clocks have no majority, and no earlier agreement shows which one has changed. The sequencer took the lower, because a time in
the future would stay in every later version.

## Fix

The store's clock breaks the tie. `S3ObjectStore` follows it through the `Date` header of listings, which every node sends when it starts and
when it begins a term. It only chooses between the nodes' clocks, so a wrong store clock labels no version but [version 0](first-version-dated-ahead.md).

## Failed attempts

None.

## Cost

No request. The header has a resolution of 1 s, so of two clocks that are less than about 2 s apart, the wrong one can win. The lower one still
wins if the store sends no `Date`, or until it has answered a listing within 1 s. If the store shares the wrong clock of one node, that clock wins,
even if it is ahead: with both 20 s ahead, every version was 20 s ahead.

## Tests

`ClusterClockTest.followsStoreIfOnlyPeerHasDisagreedFromItsStart` replaces the test that was expected to fail, and `S3Contract.estimatesServerTimeFromListing`
covers the header. On two real nodes, one of them 20 s slow from its start, a `timestamp` read included a later commit without the fix, and not with it.
