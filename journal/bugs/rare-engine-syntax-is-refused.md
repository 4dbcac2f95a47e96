# Two rare forms of DuckDB's syntax were refused on the PostgreSQL port

- Status: fixed
- Ids: the rest of retest-answers-4
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of views and of the translator

**Symptom.** `UNPIVOT t ON COLUMNS(*)::text` got `42601`, and `* EXCLUDE (a.id)` beside `USING (id)` got `42703`. Release 0.3.0 answered both. Also, a cell of `PIVOT` that is named like a key kept that name, where DuckDB appends `_1`.

**Cause.** The translator expands these constructs itself, and lacked these forms.

**Fix.** `UNPIVOT` expands any expression of `COLUMNS`, as a select list does. A column of `USING` stays until it is excluded for each side, as in DuckDB, but keeps PostgreSQL's position. Repeated names of cells are numbered.

**Tests.** `EngineSyntaxTest.unpivotsACastOfColumns` and `excludesAQualifiedColumnOfUsing` failed without the fix. The three tests after them check values and names.

**Cost.** Not measured.
