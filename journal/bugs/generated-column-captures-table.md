# A generated column with a table's name captures a subquery's reference to that table

- Ids: none
- Rank: 2
- Status: fixed
- Finder: an independent tester (a model), testing the fix of [columns named like a table](column-named-like-table.md)

## Symptom

`SELECT (SELECT a.t.id FROM (SELECT 't' AS k, {id: 44} AS v) PIVOT (first(v) FOR k IN ('t'))) FROM a.t` returns 44, where DuckDB returns the ids of `a.t`. 989b95bc does the same.

## Cause

`TableReferences` shortens `a.t.id` to `t.id` unless `ColumnShadowing.mayDefineColumn` finds the name `t` among the identifiers of an inner FROM item. A generated name is no identifier.

## Fix

A table that a subquery names as `a.t` always gets a reserved alias, which no column can have.
The statement's other uses of `t` are `ShortName`s, and DuckDB's binder decides them: since the table has lost its name, a use that still binds as written denotes something else.
A lone `t` that does not bind is the table's row. A `t.id` in a subquery that does bind is refused as ambiguous.

## Failed attempts

The table was at first renamed only if the subquery had `PIVOT`, `COLUMNS` or `unnest`. That list missed `s.*` of a struct and `* SIMILAR TO ... AS`,
and refused valid statements beside `unnest` or a scalar column `t`.

## Cost

A statement that mixes both spellings is bound once more for each short one in a subquery. One that also reads the whole row runs in DuckDB.
`t.field`, for a struct column `t` of the renamed table itself, must be written `t.t.field`.

## Tests

`ColumnNamedLikeTableTest` compares these forms with DuckDB, and `ShadowedTableTest` covers a table without its dataset.
