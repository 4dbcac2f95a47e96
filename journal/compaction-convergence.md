# Compaction that is bounded and converges

**Problem.** [The first policy](compaction-policy.md) was tuned for streams of small commits. A stress test found:

| Input | Result |
|---|---|
| 12 MB of files that hold 600 MB of strings | Every maintenance node ran out of heap, again after each restart |
| One table with an unreadable file | No table of its dataset was compacted |
| 4,200 small files | The planner saw only the oldest 4,096, and the table refused all writes |
| 120 bulk files of 26 MB | 114 were unsorted after 19 minutes, with a backlog of 0 |
| 50 million upserts of 3 million keys | 807 MB for a table of 39 MB |
| A deleted customer every few minutes | Each rewrote the whole history, so compaction's output grew with the table |

Unless stated, the figures below are counts from `ConvergenceTest`, which runs with all sizes at 1/256. Options without figures were
rejected by reasoning, and not built.

## Memory

- *Rejected: the footer's uncompressed size.* It counts a dictionary's strings once, and the encoder copies them per row.
- *Rejected: estimating an output's size from its share of the input rows.* If the replaced rows are short and the
  surviving ones long, the estimate decays with every merge.
- *Chosen:* the encoder records the decoded size, which costs nothing. Other files are measured once, by a streaming query.
  All limits use a weight: the greatest of the stored size, a quarter of the decoded size, and the decoded bytes beyond 1 KiB per row.

## Failures

Backing off per table protects its neighbors, but the table itself is throttled 2,048 files later. Probing each input finds a
damaged file, but not a failure that only a combination causes, and multiplies requests during an outage. Instead each input of a
failed rewrite gets its own random, growing delay. New files never wait, and old ones separate from the damaged one by chance.

## Large rewrites

They now run beside the rounds. That needed no change of protocol: any two plans with disjoint inputs can commit in either order,
so a node only has to keep its own plans apart. A file is *sealed* when its inputs reach 32 MiB. Deciding by the output's size
would let an old file that has shrunk merge with new rows, and lose its narrow time range.

The old merge rule stopped at the first older file that was larger than the run, so equal loads never merged. The new one starts
at the oldest file that all newer ones together outweigh.

| Load | Bytes written per byte loaded | Result |
|---|--:|---|
| 1, 8 or 20 bulk files | 0.98 to 1.00 | 8 to 10 sorted files with disjoint times |
| A stream of 160 commits | 2.2 | 10 files |
| The same, keyed by customer and time | 2.6 | 10 files with disjoint times |

## Keyed tables

Merging everything once the new rows reach a share of the old ones is simplest, but one rewrite is then as large as the table.
Levels bound it. A ratio of 3, not the usual 10, keeps a merge near five files, which matters because each output is one pass over
the inputs. One pass with a temporary table would sort all inputs at once. Ranges are cut on a time column of the key first, so that
a rollup's new rows overlap only its last file.

| Table, in full files | Upserts | Peak size / live size | Bytes written per byte loaded |
|--:|---|--:|--:|
| 0.8 | All keys, 15 times | 1.01 | 1.0 |
| 0.8 | 15% of the keys, 100 times | 1.32 | 2.9 |
| 8 | 7.5% of the keys, 40 times | 1.40 | 4.4 |

## Deletes

A tenant has rows in every time range, so erasing one must rewrite the history once. Any fixed delay therefore makes the output
proportional to the history. The delay is now proportional to the affected bytes, which holds a table at 32 KiB/s, and one rewrite applies
every delete that has arrived. Ten deleted customers cost 0.89 times the history in total. Erasure needs a bound, so the delay ends at
3 days, which lets two delays fit the promised week; beyond 8 GiB per table the output grows again, by one rewrite in 3 days. A delete's age is stored in its entry, because a node's own
timeline would restart with the node.

On one real node with `retention=2m`, write amplification fell from 16.7 at `a850cde` to 3.2, and files per query from 4.9 to 4.4. Each is one
run, with that commit's own generator; only the new one preloads the query windows. The run ends before the history's delay does,
so it shows the saving but not the level rate.

```sh
lockstep bench --dir D --datasets 1 --tables 20 --writers 10 --query-rate 10 --rows-per-commit 300 \
  --history-rows 8000000 --delete-fraction 0.02 --warm-up 20s --duration 120s --long-query 0s
```

*Overlooked at first:* an Iceberg export rewrites every file that a pending delete affects, for each version. A week of exports would cost
far more than the delay saves, so an export commits a change that makes the table's deletes due.

Dividing files by tenant would make this delete cheap, but every new row would overlap old files.

## Rollups

A file that a delete affected was merged with the newest rows, so the next overwrite affected it again. Each round therefore rewrote a rollup's whole history, up to
256 KiB for each delete. Now such a file is rewritten by itself, and later overwrites miss its bounds. In `CompactionTest`, ten rounds write less than twice the table.
The price was 0.7 more files per query in one pair of runs. Splitting each output at a time boundary was rejected: it needs a guess of the column.

## Sort order

Without clustering, the first sort column came from the queries of the compacting node. Nobody had noticed that a node without the query duty has none, and that a load before
the first query has none either. Both sorted events by time alone, so a tenant's query scanned every tenant: 38% of the CPU time of one-core replicas of the hottest dataset.

The compactor now asks a replica. Without an answer, it takes the first column of which most commits repeat a few values, and on average at most half of all. Those commits' files
pruned by that column, so the merge should not undo it. Sorting recent files again once queries arrive was rejected, because it adds work during a cold start.

## At full size

`measure_compaction.py`, whose results are in [Measured layouts](#measured-layouts), also samples the keyed table after each commit. Its peak was 2.9 and 4.3 times the live size in two runs, with a
writer that never paused and a node at idle priority on a machine with a load average of 150 to 270. Nothing throttled large files then; [now samples of their keys do](compaction-throttles.md).

The backlog metric was computed at the start of a round, so it stood still during a slow one. Planning a major step tested every delete against every small file, which was half of
compaction's CPU time on an overloaded dataset.

## Measured layouts

One run of `edcd455c`, with tables of 6 million rows. Each step checks the table's totals.

```sh
bin/lockstep cluster up --dir D --nodes 1 --catalog-nodes 1 --retention 20s --node-option import-prefixes=s3://imports/
python clients/python/benchmarks/measure_compaction.py --dir D --rows 6000000
```

| Step | Table afterwards | Compaction wrote |
|---|---|--:|
| A keyed table, in 20 commits | 91 MB in 3 files | 218 MB |
| Then 15 times as many random upserts | 95 MB in 3 files, 1.05 times its size. It reached 4.3 times while the node was short of CPU. | 2,658 MB |
| A clustered table, in 20 commits | 94 MB in 2 files | 108 MB |
| Then 30 deleted customers in 150 s | Unchanged | 0 |
| Then `CLUSTER BY`, to erase them | 91 MB in 2 files | 91 MB |
| An import of 20 files | 160 MB in 20 files | 0 |
| Then `CLUSTER BY` | 99 MB in 5 files | 99 MB |
