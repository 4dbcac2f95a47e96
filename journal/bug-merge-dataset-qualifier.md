# MERGE and ON CONFLICT refuse a column that is qualified with its dataset

- Ids: none
- Rank: 3
- Status: open
- Finder: an independent tester (a model), testing SQL and storage over HTTP
- Known issue: MERGE and ON CONFLICT refuse `dataset.table.column`, and MERGE refuses a source with its target's table name; give the tables aliases.

## Symptom

`MERGE INTO d.t USING s ON d.t.id = s.id` and `ON CONFLICT DO UPDATE SET n = d.t.n + 1` get `INVALID_SQL`, as does
`MERGE INTO prod.t USING staging.t USING (id)`. DuckDB accepts them. Nothing is applied.

## Cause

`MergeExecutor` and `InsertExecutor` join temporary relations under the tables' bare names, so `TableReferences` finds no
table for the qualifier.

## Fix

The statement must bind with the relations' qualified names, and a source needs an alias that differs from the target's.

## Failed attempts

None.

## Cost

None so far.

## Tests

`StatementSyntaxTest.mergesOnAColumnThatIsQualifiedWithItsDataset` and
`updatesOnConflictFromAColumnThatIsQualifiedWithItsDataset` are expected to fail.
