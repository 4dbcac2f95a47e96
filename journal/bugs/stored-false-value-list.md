# False bounds of an earlier release stay in use until maintenance finds them

- Status: open for the commit `989b95bc`; fixed for release 0.1.0
- Ids: K16
- Rank: 2
- Finder: the developer (a model) of [the check of stored descriptions](stored-false-file-description.md), from the code

## Symptom

A custom client described a file with the ids 0 to 19 as having only 0 and 19, or 3 rows. `WHERE id = 10` found no row, and `count(*)` gave 3, until maintenance had checked the file.
Earlier versions stayed wrong, and so did some files above 1 MiB, whose check relies on the footer.

## Cause

Releases before `1439f83f` stored a client's description unchecked. Queries do not wait for maintenance, and the entries of a version never change.

## Fix

An entry of format version 1, which only release 0.1.0 wrote, has neither a time nor a decoded size. If its file can be a client's, `FileEntry.fromProto` discards the bounds, and so does `EntrySummary` for a subtree of that format.
That covers every version and every reader, and needs no format feature: a file without bounds was always valid. A scan counts the rows of such a file from its footer, an Iceberg export copies it, and maintenance rewrites it.

## What remains

- The entries of `989b95bc`. They have the same bytes as the checked entries of 0.2.0 and 0.3.0. `StoredDescriptions` finds a false one about a minute after the upgrade, within the limits above.
- An index node that 0.2.0 or 0.3.0 rewrote before its maintenance found such a file. Its summary looks like any other, so that version can still skip the subtree.

## Failed attempts

A mark on checked entries was designed and not built. Every existing entry and summary lacks it, so each warehouse of 0.3.0 would read all bulk loads for each point query until maintenance had downloaded them, and for good in tagged versions.
A check before the first read has the same cost on each node. Either breaks P9 for all users, to protect those of a custom client on one unreleased commit.

## Cost

Only for data of 0.1.0. Maintenance rewrites each large file that a commit, and not compaction, wrote; until then, and in tagged versions, no filter skips it.
A scan reads the index nodes of that format, whose bounds are gone, but still skips the compacted and imported files in them. Speed was not measured.

## Tests

`UncheckedDescriptionTest` and `StoredRowCountTest.countsAndRewritesFileWithoutBounds` failed without the fix. `StoredRowCountTest.ignoresFalseValueListBeforeMaintenance`, whose entry has a time, is expected to fail.

On real processes, 0.1.0 stored false counts and bounds for a packed file, a large one, 40 large ones and a keyed table. Of 60 queries at the latest and a tagged version, 0.3.0 answered 28 wrongly right after the upgrade.
This release answered none wrongly, then and 80 s later.
