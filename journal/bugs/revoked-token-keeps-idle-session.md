# A revoked token keeps its idle sessions

- Status: fixed
- Ids: tenants-4
- Rank: 2
- Found by: an independent tester (a model), testing row policies, tokens and quotas

## Symptom

An idle PostgreSQL session outlived its token. It kept its idempotency key pending and its version retained, and 2,000 such sessions locked the admin out.

## Cause

A session checked its token only when a statement arrived, and the limit of sessions did not know tenants.

## Fix

The server checks the token of every session each 2 s. After a revocation or an expiry it ends the session's input, which rolls it back and sends `28P01`.
It closes the socket 10 s later, for a session that is blocked in a write or a `COPY`. `TenantCounts` lets a tenant hold twice the sessions that are free, and reserves the last hundredth for admins.

## Cost

One tenant that is no admin gets at most 1,320 of a node's 2,000 sessions. A node with an idle session of a stored token or JWT reads the catalog about every 6 s.

## Tests

`SessionResourceTest`: `endsTheIdleTransactionOfARevokedToken` and `leavesSessionsToOtherTenantsAndToAdmins`.
