# A row in `VALUES` or from a function in `FROM` counted as a scalar

- Status: fixed
- Ids: tclients-1
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** On the PostgreSQL port, `r IS NOT NULL` kept a row with a NULL field, `r::text` had DuckDB's format, and `FROM unnest(ARRAY[t])` gave one JSON column.

**Cause.** Only select items were checked for rows, and only by their text, which a column name hides.

**Fix.** If a `VALUES` list of the statement has a row as an item, every value is checked by its type: a row is refused as a result column, as text and in a null test. A function in `FROM` that returns rows is refused.

**Failed attempts.** None. Refusing the item itself would also refuse `(r).a` and `to_json(r)`, which work.

**Cost.** These statements get `0A000`.

**Test.** `NameResolutionTest.refusesToTreatARowOfValuesOrUnnestAsAScalar`.
