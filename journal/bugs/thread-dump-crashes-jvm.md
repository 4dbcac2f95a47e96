# `jcmd Thread.dump_to_file` can crash a node

- Status: open
- Ids: K32
- Rank: 2
- Found by: the developers, in [runs of heap growth](../heap-growth.md)

## Symptom

Twice, a node died during a thread dump. Its crash log was not read.

## Cause

A defect of the JVM, seen in Temurin 25.0.3+9. A program without Lockstep's code, whose 200 virtual threads park and resume, gets `SIGSEGV` within 64 dumps, with ZGC and with G1.
The failing frame is `GetThreadSnapshotClosure::do_thread`, which reads the status of a thread object during a handshake with a carrier in `VirtualThread.runContinuation`.
We infer that it races with the virtual thread's mount or unmount, and that the two nodes died of it.

## Fix

None is possible in Lockstep, which never requests such a dump. Turning off the attach mechanism would take all of `jcmd` from operators.

## Failed attempts

- Another collector: G1 crashes too.
- A Java agent, which makes the JVM announce each mount and unmount: both runs crashed. OpenJDK tracks these races as JDK-8364314 and JDK-8364343.
- `-Djdk.trackAllThreads=false`: the small program survived two runs of 7,000 dumps, because its dumps then omit its virtual threads. A node's would still have those of executors and the JDK's socket pollers, so the race would remain, and the dump would show no request.

## Tests

`ThreadDumpTest` is expected to fail. It is skipped if the race does not occur.
