# A `pending` without `attempt` shows other values than its commit writes

- Ids: none
- Rank: 2
- Status: open
- Finder: an independent tester (a model), testing the fixes of the clients
- Known issue: An HTTP query of `pending` without `attempt` evaluates the operations anew, so a later commit of them can write other values of `now()`, `uuid()` or `random()`; the Java client always sends an `attempt`.

## Symptom

A query showed the random id of a pending INSERT. The same commit request, under the same key, wrote another id.

## Cause

`PendingResults` stores a result under the attempt's prefix. Without an attempt, nothing links the query to the commit. By the code, the same holds for an attempt without a numeric `base_version`.

## Fix

Refuse a `pending` with a statement, `where`, import or restore unless it has an `attempt` and a numeric base. That would also refuse previews that are never committed, which the previous release accepts.

## Failed attempts

None.

## Cost

Not measured.

## Tests

`PendingWithoutAttemptTest.commitsTheRandomValueThatItsQueryReturned` is expected to fail. The test of a constant is its control.
