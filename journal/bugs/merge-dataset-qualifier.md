# MERGE and ON CONFLICT refuse a column that is qualified with its dataset

- Ids: none
- Rank: 3
- Status: fixed
- Finder: an independent tester (a model), testing SQL and storage over HTTP

## Symptom

`MERGE INTO d.t USING s ON d.t.id = s.id` and `ON CONFLICT DO UPDATE SET n = d.t.n + 1` get `INVALID_SQL`, as does
`MERGE INTO prod.t USING staging.t USING (id)`. DuckDB accepts them. Nothing is applied.

## Cause

`MergeExecutor` and `InsertExecutor` join temporary relations under the tables' bare names, so `TableReferences` finds no
table for the qualifier.

## Fix

The executors name a temporary relation as `relation.dataset.table`, which `TableReferences` reads in place of that table. `JoinColumns` accepts the qualifier too, so the join still prunes.
A source that is written without its dataset cannot be qualified with one.

## Failed attempts

None.

## Cost

None.

## Tests

`StatementSyntaxTest.mergesOnAColumnThatIsQualifiedWithItsDataset`, `updatesOnConflictFromAColumnThatIsQualifiedWithItsDataset`, and the MERGE cases of `DuplicateTableNameTest.changesTheRowsThatDuckDbChanges` failed without the fix.
