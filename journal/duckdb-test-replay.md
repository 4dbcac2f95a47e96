# Replaying DuckDB's later tests

## Problem

The differential tests take their expected rows from the same DuckDB as the nodes, so they cannot show its defects. The tests on its main branch can: each later fix comes with one.

## Method

`bin/replay-duckdb-tests` sends the setup statements of a test file as commits, and its queries over HTTP, and compares the rows with those in the file. It reads the directories of ordinary SQL, and skips files about fuzzing, crashes or security.
The files stay outside the project. A file ends at its first refused change, such as a table with a list column, or at a setting that changes results.

With the tests of `cab8beba775`, 8,344 commits after 2.0.1, the first run had 15,401 equal queries, 387 different ones, 74 with `INTERNAL` and 1,761 refusals. 1,194 files ended early.
Most refusals are deliberate, such as file readers and internal functions, or are features that 2.0.1 lacks.

A second run, after the fixes below, had 15,292 equal queries and 320 different ones. Its only new differences came from tests with several connections, which the script now skips.

## Differences

A model read the first two differences of each file.

| Difference | Decision |
|---|---|
| A join with `OR` above an outer join with a subquery | [Fixed](bugs/keyless-join-reads-shifted-columns.md). It was a defect of the Java executor's plan reader. |
| `SELECT DISTINCT unnest(struct)` compares only its first columns | Refused by `DefectivePlans`; the error gives the form that works |
| `lead`, `lag`, `rank` and `percent_rank` with `ORDER BY` among their arguments | The wrong forms are refused by `OrderedWindowArguments`. |
| Later changes of meaning: `count_if` of no rows, `count(t.*)`, decimals beyond 38 digits, the types of histograms | Stay as DuckDB 2.0 defines them |
| Rare forms | [Open](bugs/rare-duckdb-results-differ.md) |
| Faults of the script: a skipped `RETURNING`, a CTE named like a table, the text of arrays and NUL | Corrected in the script |
