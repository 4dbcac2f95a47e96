# System tables, the console and deployment files

An operator had `/metrics`, a query log and six list commands. Nothing showed which node was slow or which table was behind.

## Where the rows come from

| Rows | Options | Choice |
|---|---|---|
| Nodes, latencies, jobs | Store them in a table; add them to the load reports; ask every node on each read | Ask. Stored rows would need commits, which fail when they matter, and reports cost the sequencer work that nobody may read. |
| Latency over time | Let the browser scrape `/metrics`; keep percentiles; keep histograms | Histograms of 240 buckets for each 10 s, since percentiles cannot be merged, and an operator opens the page after the incident. Only used buckets are kept and sent. |
| Table sizes and backlogs | Read them on the asking node; ask each dataset's compactor | The compactor, which has the newest entries cached. The asking node reads them itself if that fails, and skips the entries if no size column is used. The first option was not timed. |
| Commits | All retained ones; an error above a limit; a window | The newest 1,000. `ORDER BY version DESC LIMIT 10` cannot be pushed down, and would read 360,000 roots at 100 commits/s. |
| Table metrics | Every node reports every table; only the worst; the first compactor reports its own | The compactor: 2 series per table in the whole cluster, instead of 600 with 300 nodes. |

The console does not use SQL for its pages. System tables run in DuckDB, so each refresh would start that process on a one-core node, wait behind the runaway query that it should reveal, and fill the query log.

An idle table is normal, so age alone cannot mean "stalled". A table is stalled once it is idle for twice as long as its last eight commits took, which the chain of manifests already records.

## Measured

Three nodes, the store and the generator on two cores of a machine with a load average near 90; the `s3` profile; 2,000 tables in 60 datasets; 2 commits/s and 15 queries/s. Five requests each, a second apart, in ms:

| `GET /v1/system/` | First | The other four |
|---|--:|--:|
| `nodes` | 13 | 4 to 10 |
| `request_history` | 25 | 9 to 18 |
| `table_storage` without sizes | 1,025 | 58 to 119 |
| `table_storage` | 91 | 91 to 381 |
| `commits` | 942 | 19 to 25 |
| `query_log`, the slowest 50 | 18 | 16 to 22 |
| `/metrics` with 693 tables | 105 | 33 to 40 |

Merging the history of 300 members, which one server in the same process stood for, took 131 to 530 ms for all 30 minutes, and 13 to 32 ms for the last 40 s that a refresh reads.
Nothing was measured at the real commit rate, or on 300 machines.

## The console

It is plain ES modules with JSDoc types, so the Java build needs no Node.js and the served files are the source. It builds text nodes only, and its content security policy makes the browser refuse every string as markup.

What looking at it under load changed:

- A cold start with a p99 of 16 s flattened the next 30 minutes of the latency charts, which are now logarithmic.
- The same statements stayed at the top of the slowest ones, so that list covers 10 minutes. Their 16 s were planning, which had no column.
- A node that was stopped for 0.7 s of every second had a statement p99 of only 119 ms, beside 35 and 51, because few statements start before a pause. The lateness of a 100 ms timer showed it at once.
- A dead node leaves the membership after 10 s, so the page remembers the nodes that it has seen.

## Deployment files

The chart passes settings as flags, because a misspelled variable would be ignored. It turns off service links: a Service named `lockstep` would define `LOCKSTEP_PORT`. It never bootstraps the catalog, since that would turn lost disks into an empty warehouse.

`promtool`'s tests found that the first rule for stalled tables fired for any table ten minutes after its creation. Prometheus 2.42 returned data for all 26 expressions of the dashboard from the cluster above. Grafana, a container engine, Kubernetes and hadolint were not available.

The container file's steps were run by hand: `lockstep prepare` as root took 52 s on two cores, and user 10001 then ran a cluster from the read-only installation.

## Dumps

The node renders the DDL, in `information_schema.definitions`, so that one statement reads one version and `SHOW CREATE TABLE` shares the code. A view's order comes from the names that it resolves to.
A view that no longer binds is commented out: created again, it would fail the script or take another meaning.

2,040 tables, 600 views and 60 policies took 19 s to dump from nodes that had just started on two busy cores, and 5 s the second time, both with the CLI's start. Replaying the script took 30 s, and its dump was identical.
