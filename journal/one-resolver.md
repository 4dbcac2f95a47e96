# One resolver

## Problem

`StatementBinder` (for DuckDB), `ResolvedStatement` (for cached plans), `InformationSchema` and `CatalogTables` each checked rights and looked up names.
A row filter added to one of them would have been missing from the others.

## Decision

`RelationResolver` alone creates an `AuthorizedTable`, and both executors open scans through it. The two binders remain, since one renders SQL and the other
computes a cache key, but neither looks up a name. Trusted SQL calls `authorizeUnrestricted`, which refuses a tenant.

The Java executor still plans with a plain `Table`. Its one way to rows, `JavaRunContext.openScan`, throws for a table that the statement has not resolved.
Passing the new type through the executor would have touched every scan operator, and enforced no more.

`AccessPolicy` is no longer a functional interface: `grants::canRead` compiled, and would have dropped a tenant's restriction silently.

## Wrong guess

I assumed that `FilterDeriver` only inspects a plan. It also runs subqueries, to derive pruning filters for DuckDB. The check in `openScan` failed four existing
tests at once. Without the check, `WHERE id >= (SELECT max(id) ...)` would have been pruned by the maximum of all tenants.

## Cost

`ExecutorBenchmark` with 6 s of warm-up, in three alternating pairs on a loaded machine. "After" includes row policies. CPU microseconds for one cached statement:

| Statement | Before | After |
|---|---|---|
| 20 rows | 49.2, 13.8, 15.5 | 21.8, 12.0, 13.3 |
| Join of 20 rows | 52.7, 19.2, 19.6 | 23.9, 17.7, 20.3 |

The differences are noise. The fastest single runs were 10.1 and 14.2 before, and 9.7 and 14.2 after.
