# A replacement store member without its member list took the only copy of acknowledged files

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the core under faults

## Symptom

One of three members was replaced by an empty one at the same URL, whose configuration lacked `members`. It reported ready, and commits
succeeded. Once it had been corrected, which needs an empty directory, 4 of 12 acknowledged commits gave `DATA_CORRUPTED`.

## Cause

Without `members`, the process is a store of its own. Its peers refused it, but clients took all endpoints for one store.

## Fix

S3 responses state the store's member count. A client sends back the greatest count that it has seen, and a process with fewer members
logs that and answers 503, so the request moves to another endpoint.

A new client is unprotected until a right member has answered it. A node's start-up checks come first, and a node refuses a commit whose staged files it cannot find.

## Failed attempts

None.

## Cost

One header each way with a replicated bundled store; other stores never receive it. A client must restart if a store with fewer members takes over its URLs.

## Tests

`StandaloneReplacementTest.takesNoWritesFromClientOfReplicatedStore`, which fails without the store's part of the fix.
With real processes, all 12 commits are now readable, in two of two runs.
