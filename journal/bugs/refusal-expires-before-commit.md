# A transaction commits twice once the refusal of an earlier run has expired

- Ids: clients-6
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the clients and connectors

## Symptom

Run 0 was refused, and the job stopped. Its restart committed `key#1` 20 h later. Another 7 h later the job was repeated, found `key#0` absent, and committed again.

## Cause

The clients stop at the first `key#N` without an outcome, and each outcome expired by its own age.

## Fix

When the sequencer opens or inherits an intent for `key#N`, it looks up the refusals of the earlier runs. The batch that commits it adds them again, so they expire with the commit.
A refusal whose run has expired in between is not added, because its key may have a new outcome; [a later fix](refusal-expires-during-run.md) keeps it from expiring then. The format and the clients are unchanged.

## Failed attempts

None.

## Cost

Up to N more lookups to open `key#N`, from memory unless the refusals are in a sealed run. Not measured.

## Tests

`EarlierRefusalsTest.keepsRefusalsAsLongAsTheCommit` failed without the fix. The reproduction holds.
