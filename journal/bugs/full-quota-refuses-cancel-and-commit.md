# A full statement quota refused cancellations, descriptions and commits

- Status: fixed
- Ids: retest-rights-3
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of quotas and rights

**Symptom.** At its `concurrent_statements`, a tenant got `53000` for `pg_cancel_backend` and `pg_stat_activity`, and for an asyncpg query after a suspended portal. A `COMMIT` after a catalog query got a false `40001`. No release had this bug.

**Cause.** [The quota](system-query-bypasses-quota.md) refused every run of a system query alike. That included its description, and its repetition at `COMMIT`, where an error counts as a changed result.

**Fix.** Descriptions, and queries that list or cancel statements, may exceed `concurrent_statements` by one. A full exemption would let any query evade the limit by calling `pg_cancel_backend`.
The quota never refuses a repetition at `COMMIT`, but still charges its CPU time.

**Failed attempts.** None.

**Cost.** A tenant can run one statement above its limit on each node, apart from the repetitions. [CPU debt](cpu-debt-refuses-cancel.md) refused the cancel functions until a later fix.

**Test.** `SystemQueryQuotaTest`.
