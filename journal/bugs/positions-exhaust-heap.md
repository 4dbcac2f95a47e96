# Many stream positions exhaust the heap

- Status: fixed
- Ids: core-2
- Rank: 2
- Found by: an independent tester (a model), testing the core

## Symptom

At about 97,000 positions with long names, a node with 384 MiB of heap exited. After a restart, `DROP SCHEMA` ended it again.

## Cause

Positions share a dataset's tree with its tables. Each listing of tables or policies, such as compaction's, loaded the whole tree.
`DROP SCHEMA` and `GET /v1/positions` held all positions too.

## Fix

Listings read only their range of keys. A drop discards the tree unread if nothing but positions is left. The API streams positions in pages of 2,048.

## Failed attempts

None.

## Cost

`GET /v1/positions` is a chunked response, so a late error closes its connection. The cached nodes of a dropped dataset's positions are evicted by age, and no longer first.

## Tests

`PositionTest.listsTablesAndPoliciesAndDropsTheDatasetWithoutReadingPositions` counts the nodes that the listings read.
