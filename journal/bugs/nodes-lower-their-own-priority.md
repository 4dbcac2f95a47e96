# A node lowers its own priority, and starves beside any busy program

- Status: fixed
- Ids: liveness-7, liveness-8, K25, K26, K27
- Rank: 2
- Found by: an independent tester (a model), testing liveness

## Symptom

Beside one busy loop in its cgroup, DuckDB got 3.5% of a core, so a sort of 6 s reached a timeout of 48 s. Beside 40 loops, a lone sequencer
made at most three commits in a minute, and lost its term to the catalog's timeout. The two unexplained timeouts of 300 s in the release's checks fit this cause, but left no data that proves it.

## Cause

Every node with the sequencer duty, which is a default, raised the niceness of all but five threads by 10, to [favor the serial section](serial-section-starves.md).
DuckDB's process for queries inherited that, and added 5. Niceness also counts against other programs, and the favored threads wait for the others: the catalog client, the carriers and the collector.

## Fix

Nodes and DuckDB keep the niceness that they inherit. Only the C2 compiler's thread is still lowered, because nothing waits for it.

Two smaller changes were rejected. Lowering the threads only on a node with no other duty leaves the lost terms on those nodes. Niceness 5 for DuckDB alone leaves it a quarter of a core beside one loop,
and the spill statement needs more than that to reach its limit within 300 s.

## Test

`NodePriorityTest` reads the niceness of each thread of a real node and its DuckDB processes.

## Cost

On saturated cores, the serial section and short queries get no larger share than other threads. Before the priorities existed, commits took 8 to 10 s at five times the reference load. Not measured again.
