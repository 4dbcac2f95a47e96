# A load that was running when its token was revoked still committed, and DuckDB's errors logged literals

- Ids: N23
- Rank: 1
- Status: fixed
- Finder: an independent tester (a model), testing the known issues

## Symptom

An append, upsert, import or `COPY` that had begun before a revocation committed after it. An internal error of DuckDB was logged with the
statement and its values.

## Cause

Only commits with SQL were in `StatementRegistry`, whose watchdog checks tokens. `COPY` observed its cancellation only while data arrived,
and its commit followed without a check. `ErrorTranslator` logged the whole message.

## Fix

Every HTTP commit is registered, and listed as `LOAD dataset.table` if it has no SQL. Staging observes the cancellation at each row or row
group. The PostgreSQL port checks the token when a transaction with writes commits.

The log keeps the words of a DuckDB error up to the first character that is no letter, and a known error text of the operating system.

A node that is cut off from the catalog still accepts a token for up to 30 s, which is the documented bound.

## Failed attempts

None.

## Cost

A load that takes more than 1 s now appears in the slow-query log. The log tells less about a defect of DuckDB. Speed was not measured.

## Tests

`InterruptedRequestTest.stopsALoadWhoseTokenIsRevoked`, `SecurityTest.commitsNoCopyWhoseTokenIsRevokedBeforeItsEnd` and
`LargeLoadTest.stopsReadingAtACancellation` failed without the fix. `NeighborIsolationTest.logsNoValueOfAFailure` tests the new redaction
alone.
