# A resumed ZooKeeper session reuses xids, so a swap gets another write's result

- Ids: services-2
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the assumptions about ZooKeeper

## Symptom

After two quick reconnections, a root swap that was never applied was acknowledged, and its version was assigned again.

## Cause

Each connection has a new `ZooKeeper` handle, which counted its requests from 1. A server matches a committed write to a waiting request
by session id and xid alone.

## Fix

The next connection starts 2^20 after the last xid of the previous one, which covers the read barrier too. The gap allows for requests that the old
handle sends while it closes. ZooKeeper has no setter, so `ClientHandle` writes the protected field. As a second defence, `MultiRequest` takes a response
with another length, or with other revision markers, for an unknown outcome.

## Failed attempts

None.

## Cost

A dependency on the field `ClientCnxn.xid`; without it, no catalog connection opens.

## Tests

`ZooKeeperCatalogTest.reusesNoXidWhenItResumesTheSession` failed without the fix. The second defence has no test of its own. The reproduction holds.
