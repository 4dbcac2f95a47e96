# A node with two URLs of a one-member store committed into an older copy

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the operator's procedures

## Symptom

A node reached a store of one member directly and through a proxy, which failed from a snapshot on. The store restarted on that snapshot, and the node acknowledged a commit through the proxy.
Once the store had its own directory back, queries gave `DATA_CORRUPTED` for a metadata pack.

## Cause

Each endpoint kept its own [write position](store-restarts-on-old-copy.md). The store refused the endpoint that had seen later writes, and the retry went to the other one.

## Fix

All endpoints of a client share one position. The request that verifies an endpoint neither sends nor records it, so a node that lists two stores still exits with the message that says so.

## Failed attempts

None.

## Cost

None known. Speed was not measured.

## Tests

`UnmountedDiskTest.refusesEveryEndpointOfClientWhoseLastWriteIsMissing` failed without the fix. `MixedEndpointsTest` covers the endpoints of two stores.
With real processes, the commit now gets a retryable error, and every acknowledged one is readable.
