# A tenant above its CPU quota could not cancel a statement with SQL

- Status: fixed
- Ids: retest-rights-3
- Rank: 3
- Found by: the developer (a model), while fixing [the refusals of a full statement quota](full-quota-refuses-cancel-and-commit.md)

**Symptom.** Until a tenant had paid off its excess over `cores`, `pg_cancel_backend`, `pg_terminate_backend` and `pg_stat_activity` got `53000`. No release had this bug.

**Cause.** These queries were admitted like other system queries. Exempting them by name would let a costly query evade `cores` by calling one of the functions.

**Fix.** During one debt, they are admitted until they have used 5 s of CPU time. That time adds to the debt, and the reserve returns only once the debt is paid, so the average stays at `cores`.
A query is charged to the reserve for at most its duration, because the tenant's counter also takes the CPU time of the statement that it cancels.

**Rejected without building it.** Recognizing cheap forms: a `LIKE` on `pg_stat_activity` is ordinary, and can be made arbitrarily slow.

**Cost.** A tenant that has used up the reserve must cancel through its driver or over HTTP.

**Tests.** `SystemQueryQuotaTest.runsACancelFunctionForATenantWithCpuDebt` and `QuotaLimiterTest.admitsCancellationsDuringADebtUntilTheyHaveUsedTheReserve`.
