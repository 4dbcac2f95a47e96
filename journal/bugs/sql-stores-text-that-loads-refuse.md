# SQL stored text that a load refuses, and merged keys

- Status: fixed
- Ids: review-3, review-6, review-7
- Rank: 2
- Found by: an independent tester (a model), testing siblings of known mistakes

**Symptom.** `INSERT` stored `1/2/27` as a date of the year 1, `1e300` as an infinite `FLOAT`, and malformed JSON. It merged keys that differ by 100 ns, and dropped the offset of a timestamp that `->>` had extracted.

**Cause.** `ExactCasts` repeated a part of the rules of `ValueConverter`, did not know the key, and exempted computed values from all checks.

**Fix.** `ValueConverter` judges each text constant. `ValueLoss` has the rules in SQL for columns, with those that were missing. A computed text for a `TIMESTAMP` is checked too.

**Failed attempts.** The first form also refused DuckDB's own spelling of years before 1 and after 9999, which `CommandProcessTest` showed.

**Test.** `TextValueTest` writes one table of inputs as a load, a literal, a parameter and a copied column, through `INSERT` and `MERGE`. Twelve of its fifteen inputs failed without the fix.

**Cost.** Such text needs a cast. A column that is assigned to a floating-point, `TIMESTAMPTZ` or `JSON` column passes a check of its type; not measured. For those types, text from any other expression than a constant or a column counts as computed in `UPDATE` and `VALUES`. A `BLOB` keeps DuckDB's spelling, not base64.
