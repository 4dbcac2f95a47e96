# A tenant above its CPU quota cannot cancel a statement with SQL

- Status: open
- Ids: retest-rights-3
- Rank: 3
- Found by: the developer, while fixing [the refusals of a full statement quota](full-quota-refuses-cancel-and-commit.md)

**Symptom.** Until a tenant has paid off its excess over `cores`, `pg_cancel_backend`, `pg_terminate_backend` and `pg_stat_activity` get `53000`. Quotas do not apply to a driver's cancel request, or to cancellation over HTTP.

**Cause.** These queries are admitted like other system queries. Exempting them by name would let a costly query evade `cores` by calling one of the functions.

**Fix.** None was tried. It needs a way to recognize the cheap forms of these queries, or to bound their CPU time.

**Test.** `SystemQueryQuotaTest.runsACancelFunctionForATenantWithCpuDebt`, an expected failure.
