# A CSV file with one known column is refused if a value is a column's name

- Status: open
- Ids: retest-ingest-5
- Rank: 3
- Found by: an independent tester (a model), testing [the fix of guessed headers](csv-header-is-guessed.md)

**Symptom.** With `unknown_columns=ignore`, `id,contact` above `u1,email` is refused if the table has the columns `id` and `email`. So is the one-column file `channel` above `active|email`, if those are columns. 0.3.0 loads both. The error names options that load the file.

**Cause.** These lines have the form of a title above a header, which 0.3.0 stored as wrong rows.

**Possible fix.** None is known that still refuses such a title. The files with several known columns in the same report load again.

**Test.** `CsvAmbiguityTest.readsFirstRowWithAColumnNameInAnIgnoredField`, an expected failure.
