# The real data rate on separate machines

## Questions

`fleet` commits 1,000 rows at a time, which never adds up to the user's 4 PB. One machine has too few cores and no links, so these runs were to show what breaks first on 300 one-core query nodes with larger commits, and where the time goes at ten times the load.
Whether that load holds from a cold start on over 900 machines stayed open, because only 500 were available.

## Setup

Each load ran once at `b2c60c28`, with default settings. Beside the query nodes there were eight ingest and maintenance nodes and two sequencers with 8 cores each, twelve store members and three catalog members with 4, and six generators.
The run at 10x added eight query nodes with 8 cores. The store had the `s3` profile, and connecting took 2.3 / 12.8 ms through a tunnel that runs on the machines' own cores. All 2.4 million answers were right. Pairs are p50 / p99 in ms.

```sh
bench --heavy --preload-window 30s --warm-up 60s --duration 90s --long-query 0s
bench --rows-per-commit 36000 --history-rows 1000000 --preload-window 60s --warm-up 60s --duration 150s --long-query 0s
bench --scale 10 --history-rows 1000000 --preload-window 60s --warm-up 60s --duration 200s --long-query 0s --commit-steps 80s=2,110s=1 --query-steps 150s=3,180s=1
```

These runs were too short to fill the windows of 5 and 10 minutes; full ones have up to three times the rows.

## Results

The [limits](where-time-goes.md) are 2.7 / 14 for a query and 39 / 129 for a commit, without the time for more rows.

| Load | Query | Commit | Failures | Query p99 in the first 10 s |
|---|--:|--:|--:|--:|
| 10,000 rows per commit | 8.1 / 89; hottest dataset 9.8 / 171 | 215 / 565 | 0 | 5,849 |
| 36,000 rows per commit | 12 / **8,716**; hottest dataset 523 / 15,385 | **22,282 / 35,947**, at 75 a second | **2,070** | 35,652 |
| 10x, first 50 s | 8.5 to 10.2 / 51 to 180 | 225 to 280 / 481 to 642 | 0 | 3,052 |
| 10x, next 30 s | 7.3 to 8.2 / 50 to 89 | 379 to 1,139 / **2,220 to 4,461** | 0 | |
| 10x with twice the commits | 8.0 to 9.0 / 85 to 194 | 1,355 to 1,546 / 3,971 to 5,562, at 1,440 to 1,670 a second | 0 | |
| 10x with 20,000 queries/s | 10 to 12 / 96 to 161 | 284 to 347 / 644 to 830 | 187 refusals | |

The next table has percentages of CPU time: computing, sending, withheld by the host, and idle. No role waited for its disk over 3% of the time.

| Role | 36,000 rows | Sent MB/s | 10x | Sent MB/s |
|---|---|--:|---|--:|
| One-core query nodes | 10; 11; 5; 74 | 15 | 12; 13; 5; 70 | 26 |
| Busy share of their median, 90% and busiest node | 20; 52; **99** | | 28; 40; 68 | |
| Query nodes with 8 cores | | | 13; 10; 15; 63 | 7 |
| Ingest and maintenance | 12; 11; 9; 68 | 353 | 16; 12; 17; 55 | 473 |
| Sequencer | 5; 8; 2; 86 | 15 | 42; 15; 13; 30 | 90 |
| Store | 14; **52**; 11; 23 | **2,823** | 15; 32; 13; 37 | 803 |
| Catalog | 2; 15; 14; 69 | 1 | 5; 35; 13; 46 | 7 |

For comparison, two nodes on one idle machine with 32 cores, in three runs each:

| Load | Query | Commit | Commits/s | Failures | Node cores |
|---|--:|--:|--:|--:|--:|
| 1x | 1.0 to 1.3 / 4.1 to 7.5 | 71 to 78 / 140 to 159 | 100 | 0 | 3.0 to 4.0 |
| 4x | 0.9 to 1.0 / 5.0 to 5.9 | 89 to 92 / 192 to 199 | 400 | 0 | 11.2 to 11.5 |
| 30,000 rows per commit | 15 to 48 / 590 to 825 | 5,600 to 10,200 / 20,000 to 30,500 | **81 to 86** | 0 to 31 | 13.6 to 16.3 |

[volume-collapse](volume-collapse.md) follows up the last row.

## What stood in the way

1. **Adding replicas added work.** Each of the hottest dataset's 32 replicas needed all of its recent rows; one with a heap of 1 GiB fetched 2.3 GB to run 1,965 statements. For 100 MB/s of ingest, nodes fetched 450 to 490 MB/s and were sent 180 more.
   Ten minutes of all tables take 60 GB, a twentieth of the query nodes' memory.
2. **All datasets' commits were late,** for a cause that these runs did not isolate. The store was 77% busy, mainly with those fetches, and 25,000 entries awaited compaction.
3. **The store sent 2.8 GB/s** for 0.6 GB/s of reads and 0.2 of writes. Between 1.0 and 1.6 would do, depending on how often a request enters at the wrong member.
4. **The 30 bad seconds at 10x** coincided with the host taking over 60% of two store members' CPU time, while the sequencer was half idle. No experiment confirmed that cause.
5. **A commit at 10x took seven times its limit.** The sequencer spent 3.8 ms on each, with no hot spot, and saturated near 1,600 a second. Ingest nodes sent ten times the 47 KB of a commit's rows.
6. **10x needed the eight larger query nodes.** Nodes kept 71 cores busy, 42 of them on one-core machines.
7. **Every start had a p99 of seconds.**
