# A warehouse and its backup were taken for each other

- Ids: leads-1, operator-13
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the operator's tools and untried leads

## Symptom
1. A node was restarted on a restored backup, with its ports and secret. The original's other nodes acknowledged commits that landed in the backup.
2. A node with the production catalog and the backup's store endpoint acknowledged commits whose files only the backup had.

## Cause
The RPC handshake depended on the secret alone. A node compared its store with the catalog by location and `warehouse-id`, which a copy shares.

## Fix
1. The handshake's answer carries a catalog id: a hash of the warehouse id, the location, and the time at which the catalog was
   created or restored. A client sends nothing to a peer with another id, and treats it as unreachable. Existing catalogs have all three values, so nothing is migrated.
2. `SharedStoreCheck` writes a new object and asks the sequencer whether it exists. A node refuses to start if it does not. If no
   sequencer answers then, the check precedes the node's first request to one.

A peer of the previous release sends no id and lacks the method. It is accepted, so that a rolling upgrade works.
Gaps of the second fix: `nodes-on-copy-confirm-each-other.md`, `endpoints-of-two-stores.md` and `first-sequencer-on-current-copy.md`.

## Failed attempts
Checking that the store holds the root pointer's pack was rejected before it was built: the copy of an idle warehouse holds it.

## Cost
One PUT, HEAD and DELETE at each start of a node. A node that starts before any sequencer pays them with its first sequencer request.

## Tests
`WarehouseIdentityTest`; all three tests failed without the fix. Both reproductions hold.
