# The first file of a commit chose the type of an added column, and later files were rounded

- Status: fixed
- Ids: connectors-4
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** With `unknown_columns=add`, 1.5 in one file and 9007199254740993 in the next gave a DOUBLE column with 9007199254740992.

**Cause.** Each file is an operation. For the second one the column existed, so it took the nearest value.

**Fix.** `OperationExecutor` remembers the columns that its loads have added. A later file that asks for `add` is refused if a value has another type, unless the column holds that number exactly.

**Failed attempts.** None.

**Cost.** Each later file with such a column is read twice; not measured. Integers in the first file and fractions in a later one are still refused, not widened.

**Tests.** `UnknownColumnsTest.checksLaterFilesAgainstAddedColumns` and `checksEveryRowOfALaterParquetFile`.
