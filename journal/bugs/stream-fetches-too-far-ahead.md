# A streamed scan fetched more than 32 MiB ahead

- Status: open
- Ids: K53
- Rank: 3
- Found by: an independent tester (a model), checking the bound literally

## Symptom

A client read only the headers of an Arrow stream over a cold table of 632 MiB. `lockstep_file_cache_fetched_bytes_total` grew by these MiB, on ten cores:

| Statement | `46219b9a` | With [streamed results](../streamed-results.md) | With the fix |
|---|---|---|---|
| `FROM t` | 632 | 182, 183 | 34, 35 |
| With a filter that keeps half | not measured | 193, 198 | 39, 39 |
| `SELECT id + 1, ...`, which DuckDB runs | 632 | 632 | unchanged code |

These include the rows in the result's buffer. DuckDB's spool also fetched 399 MiB for a volatile statement with `LIMIT 15000000`, for which `1439f83f` fetched 12 MiB.

## Cause

A scan starts with the window of a full read. Once the result streamed, it dropped what it had decoded too far ahead, but had already fetched it.

## Fix

A scan that feeds the result directly limits its unread fetches from its start. Scans below an aggregate, a sort or a join's build side keep the full window.
The cost is on cold scans with a selective filter, which cannot know that they will not stream: with the `s3` profile on saturated cores, eight alternated runs took 2.4 to 5.6 s (median 2.9) before and 2.9 to 6.5 s (median 4.2) after.

A spool ends when it causes a fetch beyond the statement's first 16 MiB, as it does after its timeout. A result over cached data, or after a blocking operator, is still spooled whole.

## Known issue

Before DuckDB runs a scan of over 2 million rows without `LIMIT`, the node copies the scanned columns to temporary files, up to `cache-size`, however few rows the client then reads. `1439f83f` did the same.

## Test

`JavaStreamTest.fetchesAtMost32MibAheadOfTheBufferedRows` and `fetchesAtMost32MibAheadForASpool`, and the expected failure `fetchesAtMost32MibAheadOfDuckDb`.
