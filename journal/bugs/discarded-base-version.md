# A base version that a restore discarded is accepted

- Ids: leads-6
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing other testers' leads

## Symptom

An upsert that was derived from a discarded version committed, once the schema was cached.

## Cause

Only opening a snapshot checked for a discarded version. `pinHistory` read no metadata.

## Fix

The retention record holds the version at which it was created after a restore. `pinHistory` opens any base before that version.

## Failed attempts

None.

## Cost

A few metadata reads for a base from before a restore. A record that the previous release wrote lacks the version, and is not checked.

## Tests

`WarehouseTest.reportsDiscardedVersionAndNeverReusesIt` failed without the fix. The reproduction holds.
