# `LockstepHttpClient` could not check values for a column that their commit creates

- Status: fixed
- Ids: connectors-8, atkingest-3
- Rank: 2
- Found by: the author (a model), fixing [the other cases](http-client-changes-values.md)

**Symptom.** One commit created a table or column, and loaded rows into it. Bytes for a VARCHAR were stored as their base64 text, NaN as the text `NaN`, and `0.1f` in a DOUBLE as 0.1. A column that the commit replaced was checked against its old type.

**Cause.** The client asked for the column's type before the commit.

**Fix.** Rows that follow a SQL operation declare their bytes, floats and non-finite numbers in the new field `value_types`. The node reads such a field as the declared type, and converts it when it knows the column (`TypedRows`).

**Failed attempts.** The first fix widened every float in a field of mixed types, so `19.99f` beside an integer became 19.989999771118164 in DECIMAL and JSON. An independent tester (a model), testing that fix, found it. Such floats now keep their shortest text, and `float_rows` marks them, so that the node widens them only for DOUBLE.
A refusal by the client was rejected without a run, because it would refuse bytes for a new BLOB column.

**Cost.** A node of 0.3.0 refuses both fields, so nodes are upgraded before clients that send such commits. A retry of such a commit across the client's upgrade has other content. These rows are staged one by one; not measured.

**Tests.** `HttpOnlyClientTest.refusesBytesForATextColumnThatTheCommitCreates`, `storesFloatsAmongOtherNumbersAlikeAfterSql` and `storesFloatsAndBytesInColumnsThatTheCommitReplaces`.
