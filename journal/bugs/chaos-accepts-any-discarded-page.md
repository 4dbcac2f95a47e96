# The chaos checker accepts too many discarded pages

- Status: fixed
- Ids: none; a regression of 36f982ab, in no release
- Rank: 3
- Found by: an independent tester (a model), reading the checker

## Symptom and cause

`DenialCheck` judged a tenant's `ATTEMPT_DISCARDED` like `TABLE_NOT_FOUND`. So it accepted the error over HTTP, and after any drop since the selector's version, which is 0 for a timestamp.

## Fix

It accepts the error only on the PostgreSQL port, and only after a drop that the recorder had not seen when it sent the request.

## Test

`HistoryCheckerTest.detectsDiscardedHttpPageDuringDrop` and `detectsPostgresSerializationFailureOfPageAfterDrop`.

**Cost.** Not measured.
