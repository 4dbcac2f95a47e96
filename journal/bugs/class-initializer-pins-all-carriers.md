# A node that starts under load can hang in a class initializer

- Status: fixed
- Ids: K38
- Rank: 3; it was 2 while the hang was permanent
- Found by: a developer, in a run of `bin/test-upgrade` beside a second one on three cores

## Symptom

A new node stopped answering soon after its start, and was still idle and silent almost three minutes later. It kept the epoch, because heartbeats have a platform thread.

## Cause

The thread dump shows a platform thread in the initializer of `AttemptReference`, blocked on the monitor of a `JarFile`. A virtual thread was runnable at the entry to
a `JarFile` monitor, but had no carrier: five others were waiting for that initializer, which pins a carrier on JDK 25, and the node had five.
We infer that the JVM had chosen the unmounted thread as the monitor's next owner.

## Fix

`CarrierWatchdog` starts a virtual thread every 100 ms. In a deadlock, it allows 64 more carriers until that thread has run. It assumes one if the thread still waits, and either:

- For 100 ms no carrier has used CPU time, Linux shows all of them asleep, and a quarter of the heap is free. A starved carrier is runnable, one that waits for a disk is in another state, and only a full heap makes it wait for the collector.
- For 4 s [the carriers were almost idle](overload-adds-carriers.md). This was the only rule at first, so the process paused for that long.

## Failed attempts

Raising the parallelism alone changed nothing, and neither did one more task: the pool starts no carrier for a task that joins a queue with others.
The watchdog therefore fills its queue with empty tasks, which relies on a detail of `ForkJoinPool` that the test checks.

Not built: initializing classes at the start would cover only a listed set, and the AWS SDK alone has thousands.

## Cost

One sleeping thread for each server. The deadlock pauses the process for about 0.3 s, or for 4 s on other systems or with a nearly full heap.

## Tests

`CarrierWatchdogTest` pins all carriers in one initializer, and failed without the watchdog. The race on the monitor was seen once, and was not reproduced.
`runsTheThreadThatAClassInitializerNeedsBeforeTheStallTimeout` passes only by the first rule. It replaces an expected failure with a limit of 1 s, which the fix met in 0.3 s, but missed once on overloaded cores.
