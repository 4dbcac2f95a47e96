# A catalog restore directly after a move disables all tokens

- Status: open
- Ids: tops-4, hist-2
- Rank: 3
- Found by: an independent tester (a model), testing the operator's tools

## Symptom

`catalog set-store-endpoints` was followed by `catalog restore`, with no start of a node between them. Every issued token got 401, and the backup location refused the warehouse as a copy.

## Cause

The command recorded the new address only in the catalog. The access log learned it at the next start of a node, and only from a catalog with the log's pointer.

## Failed attempt

`4f2bc6be` let the command append the new address to the access log. An independent tester (a model) showed that a move back to the untouched former store was then refused, and that `--accept-data-loss` broke every token.
That was worse than this bug, whose errors name their remedies, so the fix was undone. Untried: append the entry without advancing the catalog's pointer.

## Test

`StoreMoveTest.keepsTheTokensIfACatalogRestoreFollowsTheMove` is expected to fail.
