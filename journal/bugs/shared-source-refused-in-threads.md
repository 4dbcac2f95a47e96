# The Python client refuses a source that two threads commit at once

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the fixes of the clients

## Symptom

Four threads encoded commits of one repeatable Arrow source other than a pyarrow table. Three got `ValueError`, which said that an earlier commit had consumed it. The previous release accepts all four.

## Cause

The fix of [consumed readers](python-retry-commits-no-rows.md) marks a source as failed until its export ends, and other threads saw that mark.

## Fix

Each source has a lock, which its export holds.

## Failed attempts

None.

## Cost

Threads export one source in turn. Speed was not measured.

## Tests

`test_commits_one_source_from_concurrent_threads` failed without the fix.
