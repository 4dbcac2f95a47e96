# A cached schema compares with the clock instead of an added column

- Ids: none
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the schema cache

## Symptom

After `ADD COLUMN "current_date"` through one node, a `delete` with `due < current_date` through another deleted rows
that the condition did not match. `localtimestamp` and `current_timestamp` did the same.

## Cause

A column takes precedence over the keyword. The cached schema lacked the column, so the condition was stored with the
clock's value. An added column is compatible, so the sequencer accepted the commit.

## Fix

A `delete` or `overwrite` whose condition has such a keyword is bound on a snapshot.

## Failed attempts

None.

## Cost

Such a commit opens a snapshot, and stages its earlier operations twice if its tables were cached. Not measured.

## Tests

`SchemaCacheTest.comparesWithAnAddedColumnThatIsNamedLikeAKeyword` failed without the fix.
