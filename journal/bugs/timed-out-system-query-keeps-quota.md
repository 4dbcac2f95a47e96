# A system query that timed out early kept its unit of the quota

- Status: fixed
- Ids: retest-rights-1
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of quotas and rights

**Symptom.** With `statement_timeout = 1`, a few queries of `pg_catalog` never left `concurrent_statements`. The node then refused all of the tenant's queries until it restarted. No release had this bug.

**Cause.** Opening the engine session throws if the timeout has already expired. That call came after the admission and outside the block that releases the quota.

**Fix.** Its failure releases the quota. So does a failure to close the result or the session.

**Failed attempts.** A test with a cancel request passed without the fix, because a cancelled session still opens.

**Cost.** None.

**Test.** `SystemQueryQuotaTest.releasesTheQuotaOfQueriesThatTimeOutEarly`. Whether it fails without the fix depends on timing.
