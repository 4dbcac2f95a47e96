# A policy tests the wrong column of a replaced table

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), reading the code

## Symptom

A table dropped its column `tenant`, renamed `account` to `tenant`, and got a policy on that. After any restore or `CREATE OR REPLACE`, a tenant that read a version
from before the rename saw other tenants' rows. A writer that restored such a version exposed them at the latest version too. No release has this bug.

## Cause

Columns were mapped by id only within one table id. A replacement has a new id, so its predecessors were bound by column name, in each of their versions.

## Fix

Each replacement records how its columns map to those of its predecessors, as differences from equal ids. A restore is refused if a policy would then test another column.
Hiding the versions before a predecessor's last schema change needed less code, but would have hidden them after any `ADD COLUMN` too.

`CREATE OR REPLACE TABLE t CLONE t AT VERSION n` at first skipped that check, and exposed the same rows. Restores and clones now share it.

## Tests

`TenantTest.followsAPolicyColumnThroughReplacementsWhenItsNameWasReused`.
