# Commits take 10 s on a busy node, because the serial section gets no core

- Status: fix withdrawn, because it caused [a worse bug](nodes-lower-their-own-priority.md)

## Symptom

On 32 cores, commits took 8 to 10 s at five times the reference load, and at three times with six nodes. The slow query log was full of commits with a `DELETE FROM`.
They were victims: the log shows every overwrite that way.

## Cause

In thread dumps, over 90% of the commits waited for the sequencer's serial section, while the publisher was idle. With two nodes on 8 cores at 120 commits a second,
that thread ran for 11 to 14% of the time, and waited in the kernel's run queue for 57 to 70% (`schedstat`). About 25 carriers, compilers, collectors and compactors were
runnable, and each had the same share. Writers commit in order, so the backlog of the first 20 s then stayed in their latencies.

## Fix

A node with the sequencer duty raised the niceness of all other threads by 10 (`CriticalThreads`). The serial section then waited for 12 to 15% of the time on saturated cores.
That starved the node beside any other busy program, so all threads have one priority again. [Less compilation](../cold-start-capacity.md) shortens the saturation itself,
and a node with only the sequencer duty has few threads that compete with the serial section.
