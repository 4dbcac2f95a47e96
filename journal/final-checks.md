# Final checks of 0.3.0

## Soak

Two hours at `50c29588` with the default retention of one hour, on 8 pinned cores of a machine whose other cores were saturated.

```sh
lockstep cluster up --dir D --nodes 3 --store-profile s3 --node-option cache-size=1GiB --jvm-option=-Xmx8g
lockstep bench --dir D --rows-per-commit 200 --history-rows 2000000 --warm-up 10m --duration 110m \
  --long-query 30m --pin-at 1m --pin-read-at 64m --pin-read-url WIPED_NODE --csv soak.csv
```

All 4,842,892 answers were right, with three 30-minute queries and the pinned read. A node was killed and wiped at minute 62, which failed its long query and no other request.

| Mean of minutes | 0-10 | 50-60 | 80-90 | 100-110 |
|---|--:|--:|--:|--:|
| Files per query | 4.03 | 4.13 | 4.13 | 4.15 |
| Compaction backlog | 16,700 | 16,600 | 17,100 | 16,300 |
| Objects | 43,000 | 185,000 | 222,000 | 232,000 |
| Compaction output, MB/s | 3.2 | 3.6 | 4.3 | 4.9 |
| Resident memory of the nodes, GB | 15.8 | 17.7 | 19.6 | 20.2 |

The query p99 was 11.2 ms in the first ten minutes, and 13.5 in the last. Objects, output and memory were still rising; the causes were not examined.

## Chaos

Thirty minutes at `106ddb9a`, much of it at a load average above 110, **failed one check**: a request of the fault `duckdb-spill` timed out after 300 s. Its cause was not examined.
No other check had a violation.

## Reproductions

Of 168 scripts at `50c29588`, 164 held, two test behavior that has changed as documented, and two failed on shared cores: a flooded node refused late, and a lone sequencer
beside busy loops missed the catalog's timeout and lost its term repeatedly. At `106ddb9a`, 123 held, the late refusals recurred, the same two were outdated, and 42 were not run.
One large sorted query at `50c29588` reached its 300 s timeout at a load average above 100; a hang is not ruled out.

## Changes that were not released

Less fetching and decoding by followers, with a bound on started queries, took a one-core node from 0.43 to 0.32 cores at 100 commits a second. Those were single profiled runs with unequal warm-ups,
and the code had no fault test. Without that bound, a node with a quarter of a core still fills its heap with started queries.
