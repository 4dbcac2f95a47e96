# `diff` was empty after a swap, and refused a rebuilt table

- Status: fixed
- Ids: review-8, derived-8
- Rank: 2
- Found by: an independent tester (a model), testing siblings of known mistakes, and derived data

**Symptom.** After a staging table had taken a table's name, the diff of that name had no rows. A table that was rebuilt with equal columns was refused if it had once had another column.

**Cause.** Tables were paired by id first, so the staging table was compared with itself. Columns were compared by id, and a new table numbers them from 1.

**Fix.** A name that both versions have pairs its two tables. Two tables are comparable if their columns are equal apart from the ids, and their rows are then compared by position. The summary of all tables still follows renames.

**Tests.** `NamedDiffTest`.

**Cost.** A renumbered table is read in full. A swap with a table of other columns is refused.
