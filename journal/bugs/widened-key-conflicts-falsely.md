# A commit that widened its key conflicted with the delete of another key

- Status: fixed
- Ids: none; release 0.3.0 has it
- Rank: 3
- Found by: an independent tester (a model), testing the core's conflict checks

**Symptom.** One commit widened a `FLOAT` or `DECIMAL` key and upserted 0.50000000001. It got a final `CONFLICT`, because another commit had deleted the key 0.5.

**Cause.** `TableCheck` read the commit's own files with the published key types, which rounded or wrapped the wide values. [The earlier fix](conflict-check-uses-narrow-type.md) covered only conditions.

**It could not miss a conflict.** Other commits wrote keys of the narrow type, or else changed the schema, which conflicts by itself. An own key that equals one of theirs narrows exactly.

**Fix.** The check reads the commit's files with the key types of its last `AlterTable`.

**Test.** `WidenedColumnConflictTest.comparesWrittenKeysInTheWideType`. It also expects a true conflict beside such a key, which held before the fix.

**Cost.** None.
