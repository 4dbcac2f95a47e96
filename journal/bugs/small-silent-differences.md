# Five rare forms gave other results than in PostgreSQL

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing the PostgreSQL port

## Symptom

- `width_bucket(29, 0, 100, 100)` was 29 instead of 30.
- `to_char(max(x), NULL)` returned one row for each input row.
- `ORDER BY +2` sorted by the second column.
- `to_char` printed the suffix `SP`.
- A table of `WITH RECURSIVE` read a stored table instead of a later common table.

## Cause

In order: the rule divided before it multiplied; a NULL format replaced the whole call; the sign was dropped;
the suffix was unknown; DuckDB sees only earlier common tables.

## Fix

The first four follow PostgreSQL 15, and the NULL format also in `to_date`, `format` and `SIMILAR TO`. The
forward reference is refused. The other differences of that report are [open](rare-silent-differences.md).

## Failed attempts

None.

## Cost

None known; not measured.

## Tests

The cases under "Other forms" in `testing/postgresql/cases/rewrites.sql` differed from PostgreSQL 15 without
the fix. `RefusedStatementTest.refusesAndChangesNothing` has the forward reference, which the tester showed
before the fix.
