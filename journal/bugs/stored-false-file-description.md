# False row counts and bounds that an earlier release stored stay in use

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing SQL over HTTP and storage

## Symptom

A file of 10 rows, which the previous release had accepted with a count of 3 or 25, gave that `count(*)` after the upgrade.

## Cause

New commits [describe a staged file by its content](false-staged-bounds.md), but stored descriptions were not checked.
A packed file is rewritten within 6 minutes; a file with its own object may never be. The Java client reports true values.

## Fix

Only a file that compaction has not written can have a client's description. `MisdescribedFiles` compares each one that has its own object
with its footer, and up to 1 MiB with its values. If they contradict its row count or bounds, maintenance rewrites it. The rewrite ignores
the stored bounds, so that it sees later upserts of the keys outside them.

The check starts with the first full round, within a minute of a node's start, when no other major step of the table is due.
[Some false descriptions and effects remain](stored-false-value-list.md).

## Failed attempts

None.

## Cost

One GET for each such file, repeated by each process that compacts its table, because nothing records the check. Its time was not measured.

## Tests

Five cases of `StoredRowCountTest` failed without the fix. `keepsFileWithTrueDescription` and
`ClientFilesTest.contradictsOnlyAFalseStoredDescription` check that a true description of any type causes no rewrite.

A real cluster of `989b95bc` stored counts of 3, 250,000 and 2,000,000,000 for files of 200,000 rows. They were still false 15 s after the
upgrade, and in another run all were right after 75 s. With true counts, maintenance committed nothing.
