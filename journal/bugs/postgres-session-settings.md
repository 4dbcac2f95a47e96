# A key replays under other settings, and a read-only transaction writes

- Ids: leads-10
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the leads of other testers

## Symptom

A reused key reported success under another `TimeZone` or `search_path`, and an equal retry failed under a path that it did not use. `RESET ALL`
and `READ WRITE` ended the read-only mode. A lone write ignored a `min_version` that did not exist.

## Cause

The fingerprint always had the first dataset of the path, and never the zone. The read-only mode was an ordinary setting.

## Fix

A translation reports whether it used the zone or the path, and the fingerprint covers those that a write used. A retry tries the four combinations,
so it needs no translation. A transaction copies the read-only default when it begins, `RESET ALL` keeps the mode, and it can end only before the first
query or savepoint. A lone write resolves its `min_version`.

## Failed attempts

None.

## Cost

A lone write with `min_version` opens one more snapshot; not measured.

## Tests

`RetryTest.comparesTheSettingsThatAWriteUses`, `ignoresTheSettingsThatNoWriteUses`, `TransactionStateTest.staysReadOnly` and `refusesALoneWriteWithAMissingMinVersion` failed without the fix. The reproduction holds.
