# The retry of a keyed PostgreSQL transaction waits 10 s for its dead node

- Ids: history-10
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the commit protocol under faults

## Symptom

The retry took about 10 s, where other commits take 3 s.

## Cause

Only attempts with a fingerprint counted as renewed by a node, and only requests with one as retries. A transaction has none before its commit.

## Fix

The request and the intent state that the attempt is interactive.

## Failed attempts

None.

## Cost

An optional field in both.

## Tests

`FailoverTest.retriesInteractiveAttemptOfDeadNodeWithinFiveSeconds` failed without the fix; `keepsInteractiveAttemptOfLiveNodeWhileRetryWaits` is its
control. In the reproduction, the retry takes 3.4 s.
