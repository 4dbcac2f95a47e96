# A node that starts under load can hang in a class initializer

- Status: open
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

`CarrierWatchdog` starts a virtual thread every second. If that has not run after 3 s, and [the carriers are idle](overload-adds-carriers.md), it allows 64 more carriers until it has.

## Failed attempts

Raising the parallelism alone changed nothing, and neither did one more task: the pool starts no carrier for a task that joins a queue with others.
The watchdog therefore fills its queue with empty tasks, which relies on a detail of `ForkJoinPool` that the test checks.

Not built: initializing classes at the start would cover only a listed set, and the AWS SDK alone has thousands.

## Cost

One sleeping thread for each server. The deadlock still pauses the process for about 4 s.

## Tests

`CarrierWatchdogTest` pins all carriers in one initializer, and failed without the watchdog. The race on the monitor was seen once, and was not reproduced.
`runsTheThreadThatAClassInitializerNeedsWithinASecond` is expected to fail for the remaining pause. A shorter probe would take a starved process for a deadlocked one.
