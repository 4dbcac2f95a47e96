# During a rolling upgrade, an old node took an identical retry for another request

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the commit protocol and the store

## Symptom

A new node finished a `key#N` request that had a numeric base and no `User-Agent`, as the Python client of 0.1.0 sends. A node of the previous release answered its identical retry
with `IDEMPOTENCY_KEY_REUSED` if it was refused. If it was committed, the answer was 400 with "use a new key", which invites a duplicate. No release had this bug.

## Cause

[The fix for unchecked replays](old-client-false-replay.md) gave the fingerprint of such a request its own tag. The previous release compares fingerprints exactly.

## Fix

A node's catalog entry states that it supports the tag, and a node uses the tag only if all registered nodes do. Each node reads the entries at most every 4 s, and only for such requests.
The check cannot foresee a node of the previous release that starts after the commit, or in the 4 s before it.

## Failed attempts

None.

## Cost

One field in the member entry. A key that is committed during the upgrade has the previous release's behaviour: the Python client of 0.1.0 takes its lookup for a replay. Speed was not measured.

## Tests

`MixedReleaseReplayTest.recordsThePreviousReleasesFingerprintWhileOneOfItsNodesIsRegistered` failed without the fix. Both were deleted with format 3, whose nodes store no implied fingerprint.
With real processes of both releases, 2 of 16 kinds of retry had another answer than the first request, and now none has.
