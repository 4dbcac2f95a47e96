# A commit with an old base version bypasses a policy

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), reading the code

## Symptom

A writer whose `base_version` preceded `CREATE POLICY` could give the name of the policy's column to another column, which showed other tenants' rows.
Its `CREATE OR REPLACE TABLE` removed the policy. No release has this bug.

## Cause

DDL checked the policies of its base version, and did not record that read.

## Fix

Column changes, replacements and moves to another dataset record `Definition.TablePolicies`, and so conflict with a later change of those policies.

## Tests

`TenantTest.refusesSchemaChangesBasedOnAVersionBeforeThePolicy`.
