# `backup verify` compared an import copy of 0.3.0 with the entries of later backups

- Status: fixed
- Ids: retest-backup-5
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of backup and restore

## Symptom

`backup verify` failed, and named a healthy later backup, until the backups of 0.3.0 were pruned: if such a copy was damaged but not [missing](old-import-copy-not-repaired.md), or if it was intact and a corrected file with the same footer had been imported. The damaged copy was not replaced.

## Cause

The record has no content hash, and `BackupVerifier` checked each distinct file once, without knowing which backups use it.

## Fix

The backups without hashes are verified in a walk of their own, against their own copies. A copy that matches none of their entries gets a mark that names the content which an entry needs.
The next backup that has this content replaces it. A copy that matches any entry stays, because it can be the only one of an earlier content.

## Failed attempts

The first version stopped at a copy's first mismatch, missed the entry that matched, and replaced an intact copy. `keepsACopyWithoutAHashThatOneOfItsBackupsMatches` showed it.

## Tests

`BackupDamageTest.copiesACorrectedFileWithTheSameFooter` failed without the fix; it now has the assertion of the former expected failure. `replacesADamagedCopyWhoseRecordHasNoHash` covers the repair.

## Cost

While a location has backups of both kinds with imports, `backup verify` reads the objects that they share twice.
