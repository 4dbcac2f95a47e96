# `set-store-endpoints` accepted a store without imported files, or without the last token or tag change

- Status: fixed
- Ids: opstest-3, opstest-7
- Rank: 2
- Found by: an independent tester (a model), testing the operator's tools

## Symptom

After the documented move, queries of a table with an imported file gave `DATA_CORRUPTED`. After a copy that preceded a revocation, so did every request with an issued token.

## Cause

The command looked only for the last pack. Imported files are outside the prefix, and changes of tokens and tags store no pack.

## Fix

Before it writes anything, the command reads the access log up to the catalog's pointer, and requires the stored tags that the retention record names.
`MissingObjects` then walks the retained versions with the `Verifier`, whose memory is bounded, and looks up each data object and imported file. The refusal names the first missing one.

`--accept-data-loss` skips this. Otherwise a warehouse that has lost one file could never change its URLs, since no node starts before the command has run.

The check compares no data, so the manual asks for `verify` before the former store is deleted. The catalog does not name the backup schedule, so a copy with an earlier schedule passes.

## Failed attempts

None was built. The backup's list of imports covers only the latest and tagged versions, and holds all files in memory.

## Tests

`StoreMoveTest.refusesCopyThatLacksATokenATagOrAFile` failed without the fix. `MissingImportsTest` covers imports of earlier, expired and restored versions.

## Cost

While the nodes are stopped, the command reads the metadata of all retained versions and sends one HEAD for each of their objects, 32 at a time. Not measured on a large warehouse.
