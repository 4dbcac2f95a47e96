# Two rare forms of DuckDB's syntax are refused on the PostgreSQL port

- Status: open
- Ids: the rest of retest-answers-4
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of views and of the translator

**Symptom.** `UNPIVOT t ON COLUMNS(*)::text` gets `42601`, and `* EXCLUDE (a.id)` beside `USING (id)` gets `42703`. Release 0.3.0 answered both. Also, a cell of `PIVOT` that is named like a key keeps that name, where DuckDB appends `_1`.

**Cause.** The translator now expands these constructs itself, and lacks these forms.

**Fix.** Not attempted. List the columns, or omit the qualifier.

**Tests.** `EngineSyntaxTest.unpivotsACastOfColumns` and `excludesAQualifiedColumnOfUsing` are expected to fail.
