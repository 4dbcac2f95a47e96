# A very short period expires a version in use

- Ids: N27a
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the known bugs

## Symptom

Just after the period was shortened to 1 s, open transactions failed with `72000`.

## Cause

Nodes poll the period every 3 s, and renew their leases at the old interval until then. The record granted only the new period and its slack.

## Fix

The first generation after a change stays open until it and the period cover 10 s.

## Failed attempts

None.

## Cost

With a period below 10 s, the first expiry after a change comes up to 9 s later.

## Tests

`RetentionTest.expiresNothingBeforeNodesCanNoticeAVeryShortPeriod` failed without the fix. The reproduction holds.
