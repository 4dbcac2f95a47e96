# Two statements fail differently than in DuckDB

**Symptom.** Thirty minutes of `testing/scripts/test-differential` at `cbec5692` compared 32,977 results without a differing row, but found two differences in errors that remain.

| Seed | Statement | Lockstep | DuckDB |
|--:|---|---|---|
| 9100024 | An unused CTE, named like a table that the query reads, selects from a broken view | `TABLE_NOT_FOUND` | Succeeds |
| 9100109 | `UPDATE` compares a `DECIMAL(18,2)` column with a text parameter outside that range | Succeeds | A conversion error |

**Cause.** Not examined.

**Fix and test.** None yet; the seeds reproduce both.
