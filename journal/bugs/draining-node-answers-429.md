# A draining node answered 429 instead of 503

- Status: fixed
- Ids: none; a regression from e8054efe, in no release
- Rank: 3
- Found by: an independent tester (a model), testing the core under faults

**Symptom.** After SIGTERM, every token but an admin's got `OVERLOADED` for its share of the requests in progress. An entry node took that for overload and spent its retry budget, so 37 of 15,773 queries failed in four rolling restarts.

**Cause.** The drain waits by acquiring all permits of `Admission`, and the check of a caller's share ran before the check for a drain.

**Fix.** `checkShare` looks for a drain before it refuses. It does so after reading the permits, so a drain that starts in between is seen too.

**Test.** `AdmissionTest.refusesACallerAsUnavailableWhileTheDrainHoldsAllPermits`.

**Cost.** None.
