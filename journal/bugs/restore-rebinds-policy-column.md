# A restore gives a policy's column name to another column

- Status: fixed
- Ids: tenants-5, tenants-12
- Rank: 2
- Found by: an independent tester (a model), testing row policies, tokens and quotas

## Symptom

A table renamed `tenant` to `reseller` and `customer` to `tenant`, and got a policy on `tenant`. A restore of its first version was accepted if the table had been
dropped, renamed, replaced 65 times, or replaced once before the policy. Tenants then read each other's rows. They also could not read any version before a replacement that preceded the first policy.

## Cause

A replacement recorded its predecessor only while a policy existed. The check of a restore looked only at the table that had the name now, and passed whenever it knew no mapping.

## Fix

Every replacement records its predecessor. `Successor` finds what a table has become, for reads and restores alike. Where the columns cannot be traced, a restore is accepted
only if the same condition governed the table at that version, so that it shows each tenant what it saw then.

## Cost

The first replacement or restore in a warehouse sets the feature `ROW_POLICIES`, and each replaced table keeps up to 64 predecessors in its dataset's tree. Not measured.
A restore that cannot be traced, of a version before the policy, is refused even if no column was renamed. Release 0.3.0 recorded no predecessor without a policy, so versions before such a replacement stay hidden from tenants.

## Tests

`TenantTest`: `refusesToRebindAPolicyColumnAfterTheTableHasLostItsName`, `refusesToRebindAPolicyColumnAfterReplacementsBeforeThePolicy` and `readsAndRestoresVersionsBeforeAReplacementThatPrecededThePolicy`.

## Stored results

If a table with a policy was restored to a version from before one of the policy's columns was renamed, the policy may test another column. Find restores with `lockstep log`, and compare a tenant's rows with the expected ones. Rename the columns, with the policy dropped, to correct it.
