# The first sequencer after a full stop could not tell an up-to-date copy from its store

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the store's identity

## Symptom

All nodes were stopped, and the prefix was copied to a backup. The first node to start had the backup's endpoint, and acknowledged a commit.
A node with the original endpoint then never became ready, because the root's pack was missing. Copying the new objects back restored the commit.

## Cause

The copy has the same location, id and packs, and no running sequencer exists to compare with. This is also exactly how a warehouse is moved
to another store. The commits are intact in the copy, until it is overwritten.

## Fix

The catalog records the endpoints that reach the store (`StoreEndpoints`). Before a node with the sequencer duty competes for the epoch,
`StoreEndpointCheck` requires a recorded endpoint, or a new object that the sequencer or a recorded endpoint finds. A node on a proven copy exits.
Without an answer it waits, and names `lockstep catalog set-store-endpoints`, with which an operator confirms a move.

Only endpoints that have passed `EndpointVerifier` count. A list of the store and its backup would otherwise pass, or be recorded, while one of them is down.
`catalog restore` records its endpoints, and the local launcher the new ports of its own store.

Two cases leave nothing to compare. Earlier releases recorded no endpoint, so those of the first upgraded node are trusted if their store has the
published pack, as are those of a node that starts beside an earlier release's sequencer and reaches no recorded endpoint. And a recorded URL
that is pointed at a copy is taken for a move.

## Failed attempts

None.

## Cost

One catalog read at each start. With new endpoints, one catalog write, one probe object, and up to 2 s of retries for each of 8 recorded endpoints
that are gone. Replacing all endpoints during a full stop needs one more command. Not measured.

## Tests

`WarehouseIdentityTest.storesNoCommitOnlyInCurrentCopyAfterFullStop`, which fails without the fix, `StoreEndpointCheckTest` and `StoreMoveTest`.
With real processes, the node on the copy now exits.
A later test found `node-outlives-store-move.md` and `launcher-misses-new-store-ports.md`.
