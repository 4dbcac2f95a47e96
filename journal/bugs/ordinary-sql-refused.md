# Several ordinary forms were refused on the PostgreSQL port

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

- `EXISTS (SELECT FROM ...)`
- A bigint times an interval, as for milliseconds since the epoch
- `to_date` of text with a time, and `to_timestamp` of text without one
- `unnest(tags) tags`, and a column named `at`

## Cause

In order: the parser needed a select item; DuckDB narrows the factor to an integer; `strptime` needs the whole
text and the whole format; an alias hid the argument, and the word was reserved.

## Fix

The empty list becomes a constant, and the factor a double. A surplus time is removed, and a missing one has a
second format. A function in `FROM` gets its column names from an alias list. The other refusals of that
report are [open](undocumented-postgres-refusals.md).

## Failed attempts

None.

## Cost

None known; not measured.

## Tests

The cases under "Other forms" and "A function in FROM" in `testing/postgresql/cases/rewrites.sql` differed
from PostgreSQL 15 without the fix, except that the one with `at` was added after it.
