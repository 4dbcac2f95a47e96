# A condition ignored the offset of a timestamp

- Status: fixed
- Ids: workflow-7
- Rank: 2
- Found by: an independent tester (a model), testing everyday workflows

**Symptom.** An overwrite of one local day, with bounds such as `'2026-07-01T00:00:00+02:00'`, deleted two hours of the next day and duplicated two.

**Cause.** A load converts such a text to UTC. DuckDB's implicit cast to `TIMESTAMP` drops the offset, and only assignments were checked.

**Fix.** `OffsetLiterals` asks DuckDB for the type of each such string that is not cast, and refuses `TIMESTAMP` and `DATE`. A delete with one is not stored as a predicate, so it passes that check. Converting the text was rejected, because the result would silently differ from DuckDB's.

**Tests.** `TextValueTest.refusesToCompareATextWithAnOffsetToATimestamp` and `comparesATextWithAnOffsetWhereItsMeaningIsClear`.

**Cost.** Such statements, and views that contain one, need a cast. A statement that DuckDB runs with such a string is bound at least once more; not measured. Of the strings whose type DuckDB does not infer together, the first 32 are probed.

**Stored results.** An overwrite or delete whose bounds had an offset covered the wrong hours of a `TIMESTAMP` column. Load the range again with a day's margin.
