# Concurrent changes of tags were refused with an unknown outcome

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of retention

## Symptom

64 clients created 300 different tags on a healthy cluster, and 86 requests got `UNAVAILABLE`: "the outcome is unknown". With 16 clients, 2 did.
The previous release created all of them, so this was a regression of [an unreleased fix](tag-change-applied-twice.md).

## Cause

A request gave up once 64 other changes had followed its start, although the catalog had rejected each of its swaps.

## Fix

The ids of recent changes are consulted only after a swap whose outcome is unknown.

## Failed attempts

None.

## Cost

None.

## Tests

`RetentionTest.createsATagAfterLosingTheSwapToManyOtherChanges` failed without the fix. `doesNotRepeatAChangeWhoseIdManyOtherChangesHaveEvicted` covers the remaining refusal.
