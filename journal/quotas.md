# Quotas

## Problem

[Fair shares](fair-shares.md) protect tenants from each other, but an operator could not cap one: a tenant could keep every replica of a dataset busy, and so make the cluster add replicas.

## Decisions

The alternatives were reasoned about, not built.

| Decision | Alternative | Reason |
|---|---|---|
| Limits apply on each executing node | One budget for the cluster | That needs a round trip per query, or gossip whose lag exceeds a burst. The price is that a tenant gets its quota once per replica. |
| The subject is the tenant id | Separate fields for issuer, tenant, principal and token | An operator copies it from the query log. A subject that matches no issuer or stored token is refused, because it would silently limit nobody. |
| A token bucket that goes into debt | Stop or slow a running statement | DuckDB reports its CPU time only at the end, and a stopped statement is retried at full cost. |
| The bucket reads the tenant's counter at admission | Charge it at each checkpoint | A tenant without a quota pays one map lookup, and takes no lock. |
| The code is `OVERLOADED` | A new code | Every client already backs off on it. |

The last decision has a trap. An entry node reacts to `OVERLOADED` by trying a second replica, pausing the first, and asking for more replicas. Each would raise the tenant's quota,
and four limited tenants would pause a replica for everyone. `QuotaLimiter.isRefusal` exempts these refusals from all three.

The first version evicted an idle tenant after five minutes, with its debt. A share now stays while it has debt or running statements.
