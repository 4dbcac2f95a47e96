# False row counts and bounds that an earlier release stored stay in use

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing SQL over HTTP and storage
- Known issue: If a custom client gave an earlier release a false row count or false bounds for a staged file, `count(*)` and filters stay wrong after the upgrade until that file is rewritten; `ALTER TABLE ... CLUSTER BY` rewrites it.

## Symptom

A file of 10 rows, which the previous release had accepted with a count of 3 or 25, gave that `count(*)` after the upgrade.

## Cause

New commits [describe a staged file by its content](bug-false-staged-bounds.md), but stored descriptions are not checked.
A packed file is rewritten within 6 minutes; a file with its own object may never be. The Java client reports true values.

## Fix

Maintenance must compare each older entry with its file once, and record that it has. Entries do not say whether a client
described them, so that reads the footer of every file of the warehouse.

## Failed attempts

None.

## Cost

None so far.

## Tests

`StoredRowCountTest.correctsFalseRowCountOfStandaloneFile` is expected to fail.
