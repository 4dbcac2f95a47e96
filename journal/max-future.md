# Wrong clocks in a `LATEST BY` table

**Problem.** One row dated 2035 outranks every later row of its key. Upserts of that vehicle then succeed without effect for years, and `UPDATE` cannot lower the value.

| Option | Verdict |
|---|---|
| Refuse the commit | One device would stop a writer's whole batch, with all its tables. |
| Clamp the value to `now()` | Stores a time that no device sent, and the row still replaces a valid one. |
| Let a later row replace one that is in the future at that time | The fold would depend on a clock, so scans, compaction and old versions could disagree. |
| **Skip the row when it is written** | Chosen. Stored files and the fold stay as they are. |

Only the last was built. There is no default limit, because the column can be a due date or a version.

- The filter runs before keys are deduplicated. Afterwards, the future row has already replaced the valid row of its batch.
- Setting the limit raises the schema's `minCompatibleId`. Otherwise a node with a cached schema would go on accepting such rows.
- A statement that must write each of its rows, such as a plain `INSERT`, `UPDATE` or `COPY`, fails instead. My first version skipped them too, and a PostgreSQL batch then reported a count of 1 for a row that it had not written.
- Files that SQL or a client has staged are checked by their bounds, which the node computes.
- The count is not stored with the outcome, so a replay lacks it.
