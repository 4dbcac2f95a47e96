# Concurrent revocations on two nodes could fail

- Status: fixed
- Rank: 3
- Found by: a developer (a model), from a rare failure of `AccessLogTest.keepsEveryConcurrentChangeOfSeveralNodes`

**Symptom.** A revocation, or a change of an issuer or quota, got `UNAVAILABLE` with "the store does not list the new object", although the store was healthy. No release had this bug.

**Cause.** Two nodes each created a sentinel for the same entry. The one that wrote the entry [deleted the other's](failed-delete-revives-token.md) before that node had listed it.

**Fix.** A node whose sentinel is missing reads the log, and tries again if it has grown.

**Failed attempts.** None.

**Cost.** None.

**Test.** `AccessLogTest.repeatsARevocationWhoseNewSentinelAnotherNodeDeletes`.
