# DuckDB got seven rare forms wrong, and never finished some ASOF joins

- Status: fixed
- Ids: acore-3 (1 to 7), acore-4
- Rank: 2
- Found by: an independent tester (a model), testing DuckDB's operators against its later fixes

**Cause.** Each is a defect of DuckDB 2.0.0. The table names the commit that repairs it there.

| Symptom | Commit | Fix |
|---|---|---|
| `least(ended - started, INTERVAL '72 hours')` was 72 hours for 2 days. The Java executor was right. | `f8b138be95a` | If the plan has such a call, the statement's `least` and `greatest` become `min` and `max` of a list (`ListExtremes`). |
| With `GROUP BY 1, x`, the alias `x` of the first item was 42 in `HAVING` and in later items. | `4a108f2e878` | Aliases move before positions (`AliasKeys`). |
| `GROUPING SETS ((1), (x))` did not group one set by the key. | `b6cc6f52d6b` | Refused (`DefectivePlans`). Only the binder knows whether `x` is an alias or a column. |
| A correlated `unnest([coalesce(sum(v), 7)])` was NULL without inner rows. | `ae08bafd775` | `EmptyAggregates` also applies below `unnest`. |
| `count(DISTINCT id)` with `GROUPING SETS ((), ())` was 0. | `d103bc2db69` | Refused. |
| An `ASOF` join with a list key after another key missed matches. | `3e74cbfb6a7` | Refused. |
| In `WITH c AS (...) (WITH c AS (...) ...)`, the parser dropped the inner clause. | `8bbc6e9fcd0` | Refused, as in PostgreSQL (`RepeatedWithClauses`). |
| `ASOF RIGHT` and `ASOF FULL` joins never returned if a key had no left rows. | `fe9ee98b391` | Refused. |

**Failed attempts.** Refusing `ASOF RIGHT` and `FULL` only with an equality: without one, they hang if the left side is empty. The setting `debug_asof_iejoin` fails on an integer column.
Refusing all equal keys broke `SELECT code a, code b` with the sets `(a), (b)`, which are two keys.
The binder evaluates a constant `least`, so the statement's plan lacks it; such calls get a probe of their own.

**Cost.** The refused forms fail also for data on which they were right. A statement with `least`, `greatest`, `ASOF` or grouping sets is planned once more, and one with a constant `least` of intervals runs in DuckDB.
A statement whose plan DuckDB cannot serialize, or that has over 1 Mi characters, is not checked by `ListExtremes` and `DefectivePlans`.

**Test.** `DuckDbDefectTest`. The differential test generated `CUBE (y, t.y)`, and shared the defect through its reference. It now writes positions for such keys.

**Stored results.** Rows written over HTTP from `least` or `greatest` of intervals, and rows written from a `GROUP BY` that names one item by position and by alias, or from a correlated `unnest` of an aggregate without input.
