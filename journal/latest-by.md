# Keeping the row with the latest event time

## Problem

A late upload replaced a newer position. `ON CONFLICT DO UPDATE ... WHERE` prevents that, but reads the table and reruns under contention.

The rule is a fold in commit order: a row takes effect unless its key's live row has a greater value, and a delete forgets the key. Take the values 10, then 7, then a delete of the row with 10, then 5. The result is 5.
If compaction drops the deleted 10 first, the 7 takes effect and rejects the 5. So a rewrite must not change what a remaining file is compared with.

## Options

Only the last was built; the others failed on paper.

| Option | Failure |
|---|---|
| Compare in the writer | Every upsert reads, and conflicts with concurrent ones. |
| Compare in the sequencer | Data reads in the serial section. |
| The greatest stored value wins | Deleted rows return, or new ones vanish, depending on when tombstones retire. |
| Each rewrite also copies the live rows of its keys from other files | It changes which rows of those files are live within one content version, which cached deletion vectors assume impossible. Two rewrites at one version would duplicate rows. |
| Rewrite only while no unresolved file overlaps | Under steady ingest, large files are never rewritten. |
| Resolve each file in place, then merge | Writes every small file twice. |
| **Compact a prefix of the table** | |

## Design

A writer's file is conditional. A scan finds its rejected rows by walking older entries from the newest (`PredecessorSearch`), and caches them, since no later version changes them. Everything else then follows the ordinary rule in `MergeRule`.
Rows that arrive in order need no search: the bounds of the column prove it.

Compaction plans on `Table.truncateAfter`. A minor merge takes all conditional files of its prefix, and a major step sees only the versions before the first one. Outputs get the prefix's last sequence, so the table is always a plain keyed table followed by a log.
An output keeps the dropped columns that a delete after the prefix [still compares](bugs/prefix-rewrite-drops-compared-column.md).
A file or commit that is too large for a minor merge is resolved in place, and is not rewritten if it has no late row.

The search keeps its own stack, because each file of a backlog can depend on its predecessor.

## Measurements

`./mvnw -pl engine/transaction -am test -Dquick -Dtest=LatestByBenchmark -Dtest.heap=6g -Djunit.jupiter.execution.parallel.enabled=false`, with an in-memory store, on four cores of a loaded machine.
Commits have 500 random keys, and compaction follows every 32. A late row has a time from anywhere in the table's history, which is the worst case. The figures are the range of four rounds' medians in ms, after one round of warm-up.

| Plain / `LATEST BY` | 5,000 keys | 15% late | 5 million keys | 15% late |
|---|---|---|---|---|
| Upsert | 1.71–2.92 / 1.73–3.13 | 1.51–1.71 / 1.52–1.73 | 1.85–2.46 / 1.84–2.4 | 0.98–2.17 / 1.02–2.17 |
| Lookup after a commit | 0.76–0.93 / 0.81–1.01 | 0.72–0.99 / 0.8–1.02 | 3.11–4.17 / 3.15–4.14 | 3.84–4.31 / 1.84–2.4 |
| Then a scan | 0.38–0.48 / 0.39–0.48 | 0.32–0.36 / 0.3–0.34 | 9.41–11.6 / 9.22–11.7 | 11.2–12 / 11.6–12.6 |
| Repeated scan | 0.1–0.16 / 0.11–0.16 | 0.06–0.08 / 0.05–0.08 | 5.4–6.87 / 5.37–6.61 | 6.63–7.48 / 6.55–7.52 |
| Compaction, empty cache | 9.36–15.8 / 10.8–19.4 | 10.1–15.1 / 12–16.3 | 12.4–21.2 / 14.9–17.3 | 13.3–19.2 / 181–206 |
| Compaction, warm cache, no queries |  |  |  | 10.4–14.3 / 22.6–41.8 |

**The worst gap** was the cold compaction of the large table with late rows: 285 to 337 ms against 9 to 13, because it built a hash index of all 5 million keys. Its lookup after a commit took 5.4 to 5.9 ms against 3.2 to 3.8.
The search now drops the rows that no remaining file can reject, and looks for the others in large files with a key filter, which skips row groups and blocks by their bounds. The two changes were measured only together.
What remains is probably the decoding of two columns of every row group that holds a late key; it was not profiled. Where that lookup beats the plain table, it is presumably because the search leaves the key column decoded.

Store latency was not measured. A cold compactor makes up to two more requests for each such row group.
