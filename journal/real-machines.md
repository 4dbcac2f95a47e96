# What real machines showed

**Problem.** One machine hides slow networks, one-core nodes and long runs. Current figures are in
[cluster benchmarks](cluster-runs.md); this entry keeps the runs that failed.

## A 90-minute soak of the baseline collapsed at minute 45

Commit `9ecf2e1`, seven 8-core nodes, 300 rows per commit, the default retention. Query p99 was 330-400 ms in
the first minutes and 350-1,450 ms up to minute 30, with two short stalls. From minute 45 the nodes were
saturated: statements waited up to 50 s for a thread and still ran, compaction fell behind, and the backlog limit
refused writers. The run was stopped at minute 58, before anything had expired. What raised the cost per query was
not isolated.

The checker reported wrong answers. The eleven that were kept are all explained by one commit whose outcome the
generator had given up on: a lookup showed it committed at version 299,109, and the first mismatch, at 299,140,
has the same surplus in every table. The generator should resolve such keys before it judges later reads.

Queries and small compactions have since moved out of DuckDB ([heap-scans.md](heap-scans.md)). The full soak then
passed at `d8cf62a`.

## One-core nodes lost the sequencer's epoch 57 times in ten minutes

Twelve one-core nodes under faults. Once they were saturated they stayed so, for three reasons:

| Cause | Change |
|---|---|
| The heartbeat was a virtual thread, queued behind requests on the only carrier | The heartbeat, the serial section and publication have platform threads |
| Statements ran after 80-150 s in the queue, long after their clients had retried | An interactive statement gets `OVERLOADED` after 5 s |
| Each new epoch restarted every intent's lease, so intents stayed pending for up to 800 s | Lease ages are carried across epochs |

The same history showed a Java-client `CONFLICT` that left its key absent, which was fixed, and 42 apparent wrong
reads. Those were six requests that committed after the recorder's last lookup. With their outcomes added, every read
matched, and the recorder now looks up absent keys again after its final read.

A second run, with the fixes, is void: the test's own script did not restart the store members after their power loss.

## 300 query nodes did not hold the reference load

| Layout | Result |
|---|---|
| Query nodes also compact | The hottest dataset's one-core owner fell behind, and its writers were refused at a backlog of 2,048. Commit p50 31 s. |
| Eight 2-core ingest nodes compact | A load of 0.3 held. At 1.0, commits fell to 6 a second and then ran 30 s late. |

In both, the sequencer used about one of its eight cores while some 200 commits waited for publication, and its log
showed the stand-in store (six 2-core members) failing to reach a majority in time. After the sequencer was killed,
its successor could not load its state from that store within its 10 s limit, and commits did not resume in the
remaining 80 s. The likely cause is the store's saturation by 300 cold caches; that was not confirmed.

That guess was wrong, or incomplete: [overload.md](overload.md) has the four causes that a 40-node reproduction found.

## Reservations formed a convoy on 25 machines

Commit `a70c558`, with faults like those of the [current run](cluster-runs.md#faults). After the sixth partition, commit
p50 stayed at 3.5 s for the remaining 15 minutes, and intents stayed pending for up to 58 s: 131 violations of P5. No other
check failed. [conflict-detection.md](conflict-detection.md) has the cause and the fix. The rerun recovered from every
partition, but still broke P5 after the total outages. With [leases that follow the client](failover.md#whose-life-a-lease-measures),
the third run had no violation. Its fault schedule and seeds were the same, but the targets of the partitions, the disk and loss
rates and the restart delays had not been recorded, and were chosen again.

## The load generator did not recover from a burst

In a soak on one machine, killing one of three nodes overloaded the other two for a minute. Afterwards query p50 stayed between 0.4 and 4 s
for nine minutes, on idle cores. Cleanup was about to start, and was the wrong first suspect.

Thread dumps of the generator showed 1,950 threads waiting for the lock of the JDK's HTTP connection pool, which scans a
list for each request. The burst had left 6,900 connections, and the pool uses them in turn, so none expired. Closing most of them
at once aborted requests in flight, and 5,500 failed. Closing idle ones gradually, down to 800, brought p50 back to 39 ms at once.
`lockstep bench` now keeps at most 1,000 idle connections. In one pair of runs that paused the nodes for 7 s, the query p99
40 s later was 706 ms without the limit, on 4,083 connections, and 19 ms with it.
