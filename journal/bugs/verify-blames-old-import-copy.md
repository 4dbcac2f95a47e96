# `backup verify` compares an import copy of 0.3.0 with the entries of later backups

- Status: open
- Ids: retest-backup-5
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of backup and restore

## Symptom

`backup verify` fails, and names a healthy later backup, until the backups of 0.3.0 are pruned: if such a copy is damaged but not [missing](old-import-copy-not-repaired.md), or if it is intact and a corrected file with the same footer has been imported. The later backups restore correctly. The damaged copy is not replaced.

## Cause

The record has no content hash, and `BackupVerifier` checks each distinct file once, without knowing which backups use it.

## Fix

None yet. The entries of each such backup must be compared with the copies of its own manifest. Until then a damage mark can be false, so replacing a marked copy could destroy the only copy of the earlier content.

## Failed attempts

None.

## Tests

`BackupDamageTest.reportsNoProblemForAnIntactCopyWithoutAHashAfterACorrection` is expected to fail.

## Cost

None.
