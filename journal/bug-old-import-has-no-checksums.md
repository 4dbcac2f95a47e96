# Damage to a file that release 0.1.0 imported gives wrong values

- Ids: N8a
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the known limits of checksums
- Known issue: A file that release 0.1.0 imported has no block checksums, so later damage to it gives wrong values and passes `verify`. Delete its rows and import it again.

## Symptom
One bit of such a file flipped after the upgrade. A sum was wrong, and `verify` exited 0.

## Cause
The entries of format version 1 have a checksum of the footer alone, so `ParquetTail.verifyBlocks` has nothing to compare.

## Fix
Maintenance must read each such file once, and commit its block checksums. Damage from before that moment cannot be detected.

## Failed attempts
None.

## Cost
None yet.

## Tests
`OldImportTest` is an expected failure.
