# `LockstepHttpClient` stored other values than it was given

- Status: fixed
- Ids: connectors-8
- Rank: 2
- Found by: an independent tester (a model), testing the clients and connectors

**Symptom.** Bytes for a VARCHAR were stored as their base64 text, `123456792f` as 123456790, a nested NaN as a string, and a `java.sql.Timestamp` as milliseconds.

**Cause.** Jackson's defaults hide the Java type from the node.

**Fix.** `RowEncoder` refuses a nested NaN, `java.util.Date` and `Calendar`. For bytes, a non-finite number, or a float that differs from its shortest text, it asks for the table's columns: only BLOB takes bytes, only FLOAT and DOUBLE take NaN, and DOUBLE gets the float's exact value. A float from 2^24 is always sent exactly. The largest and smallest dates become infinities.

**Failed attempts.** None. Widening every float would have made DECIMAL refuse `19.99f`.

**Cost.** One more request for each table of a commit with such values; not measured. A column that the same commit creates cannot be looked up, so [the node checks it](http-client-values-for-new-columns.md). A retry of a commit with floats across the client's upgrade may have other content.

**Tests.** `HttpOnlyClientTest.storesFloatsBytesAndInfiniteDatesExactly` and `refusesValuesWhoseJsonFormWouldLoadAsAnotherValue`.
