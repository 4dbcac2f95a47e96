# A node that was frozen during a move of the store committed into the former store

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the store's identity

## Symptom

One node was frozen while the warehouse was copied and `catalog set-store-endpoints` confirmed the move. After it resumed, it acknowledged three commits of 10 MB
whose files were only in the former store, and the table gave `DATA_CORRUPTED`. If it resumed before any moved node had started,
it became the sequencer on the former store, and the moved nodes exited.

## Cause

The command took a node without a registration for a stopped one. A node compares its store with the sequencer's once, and with the recorded endpoints only at its start.

## Fix

The command's transaction also changes the catalog id and revokes the sequencer's lease. Nodes with different catalog ids refuse each other's connections.
`StoreMoveCheck` compares the id before each term, and stops the node after a notification or a new catalog session.
A node reads its id after `StoreEndpointCheck`, so one that waits for the confirmation starts with the new id.

Nodes of earlier releases have no catalog id, and are not locked out.

## Failed attempts

None.

## Cost

One catalog read at the start of each term, and one catalog watch for each node. Not measured.

## Tests

The three methods of `StoreMoveCheckTest`, which fail without the fix. With real processes, the resumed node commits nothing and exits, in both orders.
