# An added JSON column emptied the columns of a struct's fields

- Status: fixed
- Ids: connectors-3
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** A table had `gps_lat`. With `unknown_columns=add`, one row with `"gps": []` added the JSON column `gps`, and `gps_lat` was NULL in that load and all later ones.

**Cause.** A value that is no struct got a column although its name had field columns. A column of the struct's own name takes precedence over them.

**Fix.** Neither a load nor the Kafka sink adds a JSON column whose name has field columns. A column of another type is still added, because it refuses a later struct.

**Failed attempts.** None.

**Cost.** A new list `items` beside a column `items_count` is refused, and needs `ALTER TABLE`.

**Tests.** `UnknownColumnsTest.addsNoJsonColumnThatWouldReplaceFieldColumns`, `RecordMappingTest.addsNoJsonColumnThatWouldTakeTheStructsOfFilesFromFieldColumns`.

**Stored results.** A column that `unknown_columns=add` created in a commit of several files may be rounded. If it created a JSON column `x` beside `x_...` columns, those are NULL since then: fill them from `x`, and drop `x`.
