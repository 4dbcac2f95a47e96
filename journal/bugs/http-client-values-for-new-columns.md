# `LockstepHttpClient` cannot check values for a column that their commit creates

- Status: open
- Ids: connectors-8
- Rank: 2
- Found by: the author (a model), fixing [the other cases](http-client-changes-values.md)

**Symptom.** One commit creates a table or column, and loads rows into it. Bytes for a VARCHAR are stored as their base64 text, NaN as the text `NaN`, and `0.1f` in a DOUBLE as 0.1.

**Cause.** The client asks for the column's type before the commit, when the column does not exist yet.

**Possible fix.** Typed values in JSON rows, which older nodes would refuse. A refusal by the client would also refuse bytes for a new BLOB column. Not tried.

**Test.** `HttpOnlyClientTest.refusesBytesForATextColumnThatTheCommitCreates`, an expected failure.
