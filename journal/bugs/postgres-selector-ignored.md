# A selector comment on BEGIN or SET is ignored

- Ids: postgres-5
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

`/* lockstep version=1 */ BEGIN` read the latest version. `set_config` of a selector always failed.

## Cause

Only queries and writes passed their selector on. `set_config` opened the snapshot before it ran.

## Fix

Each statement of a transaction passes its selector to `TransactionBlock.recordSelector`, which keeps it until the version is chosen, and checks it
afterwards. Only a rollback is exempt. A `SELECT` of only `set_config` calls leaves the version open.

## Failed attempts

None.

## Cost

None.

## Tests

`TransactionStateTest.obeysASelectorOnAnyStatement`, `refusesASelectorThatComesTooLate` and `selectsAVersionWithSetConfig` failed without the fix. The reproduction holds.
