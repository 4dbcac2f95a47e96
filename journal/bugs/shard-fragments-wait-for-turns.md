# Fragments of recent rows wait for their turns

On 24 one-core machines with six shards, 723 of the 993 logged `last_minutes` statements of `telemetry` were cancelled after 20 s, and 184 were refused, although the nodes were 16 to 44% idle.

**Evidence.** Of the 81 that succeeded on six nodes, 63 fetched nothing, so their rows were resident. Those took 6.0 s at the median, with 0.67 s of CPU time on all nodes together.
The coordinator spent 1.95 s of that in the queue of `SlotScheduler`, for its own part of about 110 ms. A cancelled statement logs no timings, so longer windows may also reach below the resident floor.

**Likely cause,** from those figures and the code, and not reproduced: a long statement runs for 1 ms, and then waits about 17 ms for its next turn. Its class has the lowest weight, its members take turns,
and each turn passes through the JVM's run queue, behind work that holds no slot and is not preempted, such as following commits. The token of those statements is also the dominant tenant, which parks before each turn.
So all fragments of a node advance together and few finish. Retries, hedges (2.9 a second) and repeats after a refusal (6.2 a second, of 28 fragments) add more.

**Fix.** The fragments do less: they [reuse the results of whole minutes](../resident-views.md), which cut the median of those statements from 236 to 37 ms on pinned processes. The rest of the node is a third less busy.
On 24 such machines no statement failed afterwards. The scheduler is unchanged, so the suspected cause was neither confirmed nor removed: a statement that takes seconds still gets few turns on a saturated node.

**Test.** `ResidentAggregateTest` counts the reused results.
