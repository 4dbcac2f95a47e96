# Any query exceeded a quota by calling a cancel function

- Status: fixed
- Rank: 3
- Found by: a developer (a model), comparing the manual with release 0.3.0's

**Symptom.** A costly query that also named `pg_stat_activity` or `pg_cancel_backend` ran above `concurrent_statements`, and during a CPU debt. The description of any system query ran it above `concurrent_statements`.

**Cause.** Release 0.3.0 [did not limit system queries at all](system-query-bypasses-quota.md). Once they counted, a tenant at its limit could not stop its own statements with SQL,
so `8d1ac189` gave every query with such a name [one more statement](full-quota-refuses-cancel-and-commit.md) and [5 s of CPU time](cpu-debt-refuses-cancel.md).

**Fix.** Only a query that `ActivityQueries` recognizes gets that allowance: up to 128 tokens, no relation but `pg_stat_activity`, and only its columns, comparisons, simple `LIKE` patterns and the cancel functions.
It reads no table, and does bounded work for each running statement. Its time is still charged. A description now binds its query without running it, like that of an ordinary query.

The repetition of a catalog query at `COMMIT` is part of the commit, and is charged but never refused.

**Failed attempts.** None.

**Cost.** At its limit, a tenant gets `53000` for other forms, such as a join or a table alias.

**Tests.** `SystemQueryQuotaTest.refusesAnActivityQueryThatCanDoOtherWork`, which replaces a test that required the extra statement for such a query; `admitsAnActivityQueryWithBoundedWork`; `describesAQueryAboveTheQuotaWithoutRunningIt`.
