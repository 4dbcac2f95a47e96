# A staged file's false bounds and key hashes are trusted

- Ids: leads-7
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the leads of other testers

## Symptom

Found by reading. If a client described its staged file with bounds that exclude its rows, a filtered scan skipped them
until compaction rewrote the file. False key hashes could hide a conflict, and a false decoded size misled compaction's
memory reservation. The Java client does not do this.

## Cause

The commit checked the location, the schema and the row count of a staged file, and stored the rest of the client's
description as it came.

## Fix

`ClientFiles` describes each file from the bytes that the commit already fetched for the row count, after a check of
their checksum. It discards the client's bounds, key hashes, decoded size, level and import ids.

- A file of up to 1 MiB and 524,288 values is decoded, and gets the description that the encoder would give it, unless
  a column exceeds 8 MiB. The stager writes statistics in every larger file.
- Any other file gets no key hashes and no decoded size, like a large file of DML. For its bounds, see
  malformed-large-staged-file.md.

Maintenance [checks the descriptions that are already stored](stored-false-file-description.md).

## Failed attempts

None.

## Cost

No further request to the store. The node decodes each small staged file, in a preview too. The table has
the times of three successive commits of 2 million rows of 6 columns from the Java client. Each version ran once, on one
node of a busy machine. Spark was not measured.

| Staged as | Before | After |
|---|--:|--:|
| 400 small files | 1,137, 548 and 356 ms | 2,217, 786 and 424 ms |
| 4 large files | 75, 65 and 68 ms | 138, 66 and 52 ms |

Until it is rewritten, a large file has no list of values. A conflict check reads its keys, and compaction
reads its strings once more to learn their size. These were not measured.

The decoding first delayed other requests; see staged-files-decoded-outside-load-queue.md.

## Tests

`ExternalFilesTest.ignoresFalseBoundsOfStagedFile` failed without the fix. It replaces a test that expected a refusal.
`ClientFilesTest` compares the node's description with the encoder's for every type.
