# A staged file's false row count gives wrong counts or stops nodes

- Ids: leads-7
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the leads of other testers

## Symptom

A commit described a staged file of 10 rows with another `row_count`. `count(*)` returned that number. With 2 billion,
each node that compacted the table exited.

## Cause

The commit trusted the client's description, and compaction allocated its vectors by that count.

## Fix

`ClientFiles` reads the footer of each staged file and refuses another count. For descriptions that are already stored, an
in-memory merge allocates no more than the recorded decoded size, and its output has the true count. For false bounds,
see false-staged-bounds.md.

## Failed attempts

None.

## Cost

One more GET for each file that a client stages, before its commit. Not measured.

## Tests

`ExternalFilesTest.refusesStagedFileWithFalseRowCount` and `RewriteLimitsTest.rewritesFileWithFalseRowCount` failed
without the fix. The reproduction holds.

A warehouse on which the previous release had exited started after the upgrade. Its false counts of 3 and 25 lasted for
6 minutes, until their packed files were rewritten. In a file with its own object, one can last until `CLUSTER BY`.
