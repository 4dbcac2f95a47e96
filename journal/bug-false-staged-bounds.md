# A staged file's false bounds and key hashes are trusted

- Ids: leads-7
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the leads of other testers
- Known issue: A custom client that stages files directly in the store and describes them with false bounds, key hashes or decoded sizes can make filtered queries of that table miss those rows, hide a conflict, or exhaust the heap of a compacting node.

## Symptom

Found by reading. If a client describes its staged file with bounds that exclude its rows, a filtered scan skips them
until compaction rewrites the file. False key hashes can hide a conflict, and a false decoded size misleads compaction's
memory reservation. The Java client does not do this.

## Cause

The commit checks the location, the schema and the row count of a staged file, but does not read its rows.

## Fix

The node must decode each staged file and compute the description itself, as an import does. The footer's statistics are
no proof, and packed files have none. That would move all staged bytes through a node, which direct staging exists to
avoid.

## Failed attempts

None.

## Cost

None so far.

## Tests

`ExternalFilesTest.refusesStagedFileWithFalseBounds` is expected to fail.
