# Replica counts, and frozen replicas

## How many replicas

**Problem.** The planner had four stacked bounds. Its input was elapsed time, plus 3 ms per page, a constant fitted to [one set of machines](large-clusters.md).
It could move both replicas of a dataset at once.

**Rule.** A node should spend a target share of its cores on queries: a tenth, or the cluster's mean if that is higher. A dataset gets as many replicas as its load
needs at that share, and a new one goes to the least utilized node. Nothing changes within a factor of 1.5, and a dataset moves one replica at a time.
Because the target follows the mean, overloading a busy cluster moves nothing. The tenth is a choice, not a measurement: one query in ten then waits for another.

| Measure of load | Verdict |
|---|---|
| The thread's CPU time | The JVM reports none for virtual threads |
| The process's CPU time | Includes following commits and compiling, so more replicas would ask for still more |
| A regression of that time on the page count | Not built. Its slope falls to zero at saturation. |
| **Slot time, at most 2 ms per quantum, plus DuckDB's CPU time** | Excludes waits and most of a pause. It also omits the page's messages. |

A refused page counts as one quantum. That is still a constant, but it matters only while pages are refused.

**Two wrong guesses.** Replicas first reported their own refusals, and counts could double every 10 s. On separate machines, one dataset with 950 queries a second then needed
60 s and 45,000 failures to reach 30 replicas. Entry nodes refuse most pages on a replica's behalf, so they now report refusals, and refused load is exempt from the limit
on growth (`747f0af8`). The queries that warm a new replica had also counted as load. The gain of that commit was not measured by itself.

**Still too slow for `dashboards`.** A cold start on 300 one-core nodes then had 604 failures. The hottest dataset got 6, 52 and 91 answers a second in the first three 10 s intervals, for 142 pages,
so some retries reached the generator's limit of 30 s. Two causes are likely and unconfirmed: one quantum understates these pages, and every new replica must plan each shape.

## Frozen replicas

With 30 of 299 nodes frozen, the query p99 was 9.7 s. The generator kept sending to frozen entry nodes, and hedging could not help behind the others: an entry node with two queries
a second knew few shapes, started with no budget, and hedged no page slower than 17 ms.

Now the budget starts full, an unknown shape counts as average, and the delay is at most 20 ms above the usual latency. A replica that also misses a ping is hedged from a second
budget, so that slow pages cannot use it up. A hedge of an unknown shape runs only where that shape has succeeded.

`fleet` at 200 queries a second on four pinned one-core nodes, one run at `bcd7bbe2`. No request failed. Intervals are by completion time.

| Event, for one node | Worst 10 s query p99, ms | Commit p99, ms |
|---|--:|--:|
| None | 15 to 26 | 111 to 176 |
| Frozen | 89 | 113 |
| Resumed, including the requests that it had held | 253 | 146 |
| Killed | 26 | 173 |
| Started again | 26 | 148 |

A frozen node misses the target of three times the steady p99. Store reads rose to 23 a second in that interval. One cause was that a new replica's working set had one query per
shape, and shapes ignore the digits in table names. `9c40f843` samples by tables too; the run was not repeated.

## Datasets that are written often

**Problem.** The planner knew only the time of queries. [One-core replicas](ten-times-rehearsal.md) of a dataset with 100 commits a second were saturated by following, reported little load,
and so also got other datasets. Larger nodes were found only through growth, which took 20 s and 10,000 failed queries.

**Rule.** The sequencer already estimates each dataset's compaction from the files that it admits, at 0.1 ms each. Following costs about 0.15 ms a file, so the same figure now counts toward every replica's utilization.
It asks for no further replicas, since each would repeat it. If it exceeds 1% of the smallest node, which is about five commits a second of `fleet` on one core, the dataset moves to the largest nodes
in the next round, with all its replicas at once. Thirty one-core nodes held 15 commits a second, and none held 100.

The large nodes take the busiest datasets until a quarter of their cores is planned. Without that bound, three large nodes among 900 would receive everything.

The first version waited for 2%, and for a round every 2 s. On 332 machines the hottest dataset then moved after 3 to 4 s, and 1,561 queries exceeded a generator's limit of 4,000 in flight.
A dataset that passes the threshold now starts a round within 0.5 s.

*Found by reading:* a dataset on busy large nodes moved one replica to a small node in one round, and dropped it in the next round of growth. A move now keeps the node size.
