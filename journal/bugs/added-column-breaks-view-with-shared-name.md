# ADD COLUMN broke a view whose result was unchanged

- Status: fixed
- Ids: sqltest-2
- Rank: 2
- Found by: an independent tester (a model), testing SQL

**Symptom.** A view over `UNION ALL BY NAME` or a joined CTE "had lost its meaning" after both of its tables gained one column. So did one with a subquery in `generate_series`, if the new column was named like a keyword. No release has this.

**Cause.** [Each source has its own mask](view-signature-misses-joins-and-rows.md), so masked columns neither merged nor got a suffix as the real ones did. The plan of a table function has the text of its subquery, in which DuckDB quotes a keyword but not its masked form.

**Fix.** If the plans differ, a second comparison masks only the names that the text has, all with one mask. It counts unless the result has a changed name twice, or the view can read names that it does not spell: by `NATURAL`, `PIVOT`, a pattern or a whole row. The plans omit `input_table_names`.

**Rejected.** One mask for all columns lets a new column take the name of another in `SELECT * FROM t, u`, and still fails if one table had the column at the view's creation.

**Cost.** Two more plans and a description for a view that failed before. A view with those four forms, or that spells the name, can still fail after a harmless column that another source already had.

**Tests.** `ViewSignatureTest.followsAColumnThatItsSourcesGainInAnyOrder` failed without the fix. `failsIfANewColumnTakesANameInsideASubquery` has the opposite cases.
