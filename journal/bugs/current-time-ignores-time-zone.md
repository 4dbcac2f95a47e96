# `current_time` was in UTC whatever the `TimeZone`

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

Outside UTC, `current_time::time` differed from `localtime`.

## Cause

The keyword had no rule, so DuckDB evaluated it in UTC.

## Fix

A rule builds the value from the local time and the offset of the session.

## Failed attempts

None.

## Cost

None known; not measured.

## Tests

The case with `current_time` in `testing/postgresql/cases/rewrites.sql` failed without the fix. The tester's
statements now give PostgreSQL's results.
