# Late rows and wrong clocks

## Problem

A file has one range for each column. If one row in 10,000 has a clock that is wrong by years, every sealed file spans the present and the distant past. A probe with 16 days of 1.5 million rows each showed it at `b2c60c28`:
the last five minutes of all tenants took 435 GETs and 215 MB instead of 2 and 0.2, and a delete of the older half freed nothing. Both grow with the table. The workload [`telemetry`](telemetry-workload.md) has such rows.

## Options

| Option | For | Against |
|---|---|---|
| Two or three intervals in each bound | No further file | A format change in entries, summaries and row groups, and in every user of bounds. A file has about 150 wrong clocks, so some always fall near the present of a later query. A TTL still cannot drop the file. Not built. |
| One file of outliers for each seal | No format change; deletes, conflict checks and Iceberg readers gain too | It spans the present if it has both sides, so a query still opens one file for each seal. Not built. |
| **One file for each side, merged with its like** | The same, and neither side spans the present | Up to two more PUTs for a merge, and a few small files in a table |

## Decision

`RowTimes` takes the 5th and 95th percentile of the time column in each large merge of an unkeyed table. If the extreme of a side lies more than that span beyond its percentile, the rows beyond a quarter of the span get their own file.
The gap between the two thresholds keeps a later rewrite from splitting off a few more rows. The rule has no unit of time, so it works for files of seconds and of months.

Such files have level 2 (earlier) or 3 (later), which unkeyed tables did not use. The file index already sums bytes by level, and purges already keep a file's level, so nothing else had to learn about them.
`OutlierFiles` merges four or more similar files of a level. With 32 MiB, a level is sealed like new rows, which splits it again: late rows stay together, and the wrong clocks among them move on.
Merges within a level do not split, and a seal removes at least nine tenths of its inputs from the levels, so compaction converges.

Without `CLUSTER BY`, compaction sorted history by time alone until queries had shown it the tenant column, and history is loaded before any query. It now takes the column that a row policy compares with a claim. Its own gain was not measured.

## Results

One run each on four shared cores with the `s3` profile; medians of five cold queries. "After" is `37e04384`, which has other changes too: its clean table ends in a smaller file.

| Query | Clean, before; after | 2% up to 7 days late | One wrong clock in 10,000 |
|---|--:|--:|--:|
| All tenants, last 5 minutes: GETs | 2; 6 | 43; 7 | **435; 6** |
| The same, MB | 0.2; 2.5 | 19.4; 2.5 | **215; 1.7** |
| One tenant, last hour: GETs | 5; 3 | 3; 3 | 52; 11 |
| One tenant, a past day: GETs | 6; 6 | 25; 20 | 51; 17 |
| MB left 40 s after a delete of the older half, of 610 | 352; 303 | 348; 301 | **611; 303** |

A second probe reads one tenant's last hour with a history of 1 and of 6 days, in which one row in 20,011 is nine years ahead. It read 0.7 and 4.2 MB before, and 0.7 and 0.7 after.

## What failed

- **Splitting only at the seal.** The last five minutes then took 18 GETs against 6, because the unsealed files of 4 to 32 MiB kept their outliers. A slow table has such files for days.
- **Selecting a part's rows with a stream over the sorted indexes** took 3.5% of all node CPU time in `telemetry`, a fifth of its rewrites, in cache misses. A bitmap in input order replaced it; it was not profiled again.

## Not done

- Late rows do not join the files of their own time. A past day therefore also reads the unsealed earlier outliers, and about one sealed file of them. They now [join their partitions](tiers.md#late-rows-and-ttls) later.
- More than 5% of outliers on one side widen the dense range, and stay.
- If a pause in the data leaves under 5% of a file on its other side, those rows count as outliers. That adds a few small files to queries of that time.
- Bounds cannot tell outliers from a wide range, so files of earlier releases are split only when something rewrites them, such as `CLUSTER BY`. Keyed tables are not split.
- A merge that is too large for the heap runs in DuckDB, and reads its inputs once more for each side.
