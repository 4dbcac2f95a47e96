# A restart of a node undoes a shorter `retention set`

- Ids: leads-13
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing other testers' leads

## Symptom

After `retention set 10m` and a restart, the period was one hour again.

## Cause

`cluster up` and `cluster configure` wrote `retention=3600000ms` into every node's config, and a node lengthens the period to its setting.

## Fix

They write the setting only if it is given.

## Failed attempts

None.

## Cost

Configs that were generated earlier keep the line until it is removed.

## Tests

`ClusterConfigureCommandTest.writesNoRetentionUnlessItIsGiven` failed without the fix. The reproduction holds.
