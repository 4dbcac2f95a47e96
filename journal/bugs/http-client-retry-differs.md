# An identical retry of `LockstepHttpClient` got `IDEMPOTENCY_KEY_REUSED`

- Status: fixed
- Ids: retest-ingest-1
- Rank: 2
- Found by: an independent tester (a model), testing [the fix of the client's values](http-client-changes-values.md)

**Symptom.** A commit created a DOUBLE column and loaded `12.3f` into it. The same call with the same key was then refused, although it had committed. For bytes, a retry threw `IllegalArgumentException` after the column had become VARCHAR. No release had the bug.

**Cause.** The request depended on the latest column types, and the node compared whole requests.

**Fix.** A request that needed the column types carries a `content_digest` of its form before they apply. If a type refuses a value and the key is in use, the client sends only that digest, which can only replay.

**Failed attempts.** None.

**Cost.** One hash of such a request, and one request for the outcome before a refusal; not measured. Such a commit of the 0.3.0 client cannot be replayed by this one.

**Test.** `HttpOnlyClientTest.replaysFloatsAfterColumnTypesChange` and `replaysBytesAfterColumnBecomesText`.
