# A PostgreSQL query that called a system function was not listed, and ignored disconnects and revocation

- Ids: containment-7
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing containment: rights, crashes and hangs

## Symptom

A long query with `version()` or a system relation ran until its timeout, whatever happened to its client or token.

## Cause

It ran in an `InternalSession`, past `QueryService` and so past `StatementRegistry`.

## Fix

`QueryRunner.runSystemQuery` registers it until its last row.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`ActivityTest.listsAndCancelsAQueryThatCallsASystemFunction` failed without the fix. The reproduction holds.
