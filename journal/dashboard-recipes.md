# One version for a BI tool's refresh

## Problem

Six panels on pooled connections, started within 300 ms under 1.6 commits a second, disagreed in 26 of 70
refreshes.

## Grafana

| Option | Verdict |
|---|---|
| A variable in `/* lockstep version=$version */` | The first plan. Since April 2026 Grafana's PostgreSQL data source removes comments before it expands macros, so panels would silently read the latest version. An older copy of its source did not show this. |
| The end of the time range as `timestamp` | A range that ends last week selects an expired version. |
| A variable in `SET LOCAL lockstep.version` | Chosen. A transaction that has not written is routed like a lone query. |

## Superset

A chart request names its dashboard, but no refresh.

| Option | Verdict |
|---|---|
| The time, rounded down to 10 s | A refresh that takes 1 s crosses a boundary one time in ten. |
| A new timestamp when a chart asks for the second time | After one chart is refreshed alone, the next full refresh splits in two. |
| A timestamp that lasts until the requests pause | Chosen. It is in the metadata database, because Superset runs several processes. |

## Result

`bin/test-tools --all -k panels -s`: six panels within 300 ms on three nodes, under ingest and node kills.

| Selector | Refreshes that disagreed, of 10,000 | Kills |
|---|---|---|
| None | 9,129 | 7 |
| `SET LOCAL lockstep.version` | 0 | 10 |
| The comment with `version` | 0 | 2 |
| The comment with `timestamp` | 0 | 10 |

## Deriving tables

`REPEATABLE READ` could have meant reads without validation. But the manual promised that every level is
serializable, and drivers set that level on their own. So it is a setting, `lockstep.snapshot_reads`.

## Savepoints

The first version only undid the writes. A test then committed after it had seen a duplicate key that
another session deleted: a failed statement records no reads, since it used to end its transaction. Now a
rollback of a write counts the transaction's tables as read in full. That costs conflicts under ingest.
