# Deterministic simulation

## Problem

The dangerous states of the commit protocol need several rare events in one order. Real processes
reach few of them and cannot repeat one.

## Design

The production code is blocking. Rewriting it as state machines would have made it harder to read,
so it takes time, randomness, waiting and threads from one interface, `Scheduler`. The simulation
runs each task on a virtual thread, lets exactly one run at a time, and orders all events by seeded
delays. The cost is that tasks switch only where they wait: data races between two waits are not
explored, and are left to the tests on real threads.

Each seed enables a random subset of the faults, at its own rates, for 22 simulated seconds. The
retention period is 5 s, shorter than pauses (up to 25 s) and intent leases, so cleanup overtakes
both. One node start in four gets a 100 kB cache. After the faults stop, every open intent must be
resolved within 30 s, and commits, reads and lookups must succeed again.

The checks use the true catalog and store. Each published version is compared with a model built
from the requests, each deletion with what retained versions and intents need, and each answer with
the model. At random instants the store is copied and a catalog is restored from the copy.

## Bugs that it found

| First seen | Symptom | Cause |
|---|---|---|
| 4 of the first 43,000 seeds | A published root referenced a missing checkpoint | An empty list of outcome runs encoded to zero bytes. When it was the only node that a checkpoint moved, the checkpoint counted as empty and was not stored. Nodes are now never empty. |
| 1 of 3,000 | One node never found the new sequencer | A refresh time started at 0, so with a negative `nanoTime` it never elapsed. Simulated clocks have random origins. |
| 6 of 1,000 | A key was `pending` after its commit was readable | The swap had been applied but not answered. A lookup now waits for a batch in flight. |
| 4 of 1,000 | Intents open after 30 s | Reservations of dead writers blocked commits one after another, and resent messages lengthened them. |
| 23 of 43,000 | The same | The first fix bounded deferral per message, but each cache miss and each resend started it again, and a resend dropped the answer to the earlier call. |
| 7 of 18,000 | The same | The sequencer walked a table's uncached history, one GET per change, several times for one commit. It now leaves that walk to the writer. |

Three failures were the harness's own. It slept for a negative duration, which moved time backwards.
Its reader fetched files one after another and outlasted its own request timeout. Its conflict
checker did the same, which added to the last row above. Both now read concurrently, as the engine
does; no limit was changed.

## Deliberate bugs

`ProtocolBug` injects each from the test side, between the unchanged code and its catalog, store,
clock or checker. A bug counts as caught only if the expected promise is the one reported.

| Bug | Promise | Seeds of the first 50 that caught it |
|---|---|---|
| Acknowledging before the swap | Durability | 50 |
| Swapping before the pack is stored | Durability | 50 |
| Cleanup that ignores intents | Retention | 44 |
| Validating only the first range of versions | Conflict detection | 22 |
| Measuring time on the wall clock | Recovery | 6 |
| Swapping without the epoch and root conditions | Durability | 4 |
| Treating an unknown swap as applied | Durability | 3 |
| Skipping the read barrier | Freshness | 2 |
| Pinning without writing | Retention | 0; first at seed 64 |

The counts predate the last fixes above. A tenth bug, overwriting the retention record without a
condition, was not caught in 50 seeds: it did harm only if cleanup then deleted a version that a
reader had pinned. The observer now checks the invariant behind that, that the retained versions
only shrink, after every catalog transaction. That first caught it at seed 34.

## Result

Seeds 0 to 99,999 took 10.5 minutes on 8 threads: 1.3 billion events, 2.5 million commits, 480,000
epochs, 342,000 crashes, 522,000 pauses and 709,000 deletions. No seed broke a safety promise. Eight
missed a 30 s deadline after the faults had stopped:

- In seeds 7306 and 25631 the simulated client, whose timeout is 6 s, kept opening attempts and
  missing the answer. This was first blamed on the harness; see the review below.
- In the other six, a submit stayed open. In the four that were traced, every resend of a submit
  outlasted the 6 s RPC timeout. The suspected cause is the history walk again, after a slow
  validation, so the sequencer now hands it to the writer in later rounds too.

With that change, the same 100,000 seeds took 11.7 minutes and again broke no safety promise. The
six seeds pass, and only 7306 and 25631 still failed.

## Independent review

**Seeds 7306 and 25631: the system was wrong.** Both traces show the same cycle, with no fault active:

| Time in seed 25631 | Event |
|---|---|
| 0 s | The client opens an attempt. Its commit request goes to a node that is still restarting. |
| 0.2 s | It opens again. The node waits for the first attempt to expire. |
| 6.2 s | The client times out and retries. The node keeps waiting. |
| 10.8 s | The abandoned request opens an attempt that nobody knows about, and blocks the key again. |
| 21.8 s | The same. |

One lost response was enough to starve any client whose timeout is shorter than the lease, which
`ClientConfig` and every HTTP proxy allow. A longer timeout in the harness would have hidden that.
Now an open for a client either succeeds at once or gets 503, and the client retries. A node still
waits for its own attempts, because it completes them whether or not its caller is there. No limit of
the harness changed. Unrelated commits had already shifted both seeds so that they passed, so
`CrashTest` has the cycle as a scripted case, which failed before the fix.

**Failovers postponed recovery.** Each term restarted every lease. With a failover every 4, 6 or 9 s,
a dead writer's intent was still open after 30 s. The random search cannot see this, because it
starts the deadline when the faults stop. The options:

| Option | Verdict |
|---|---|
| Store a wall-clock time in the intent | One clock jump discards every live attempt, or none. |
| A shorter lease after a failover | Only moves the limit, and endangers live writers. |
| Store every renewal | A catalog write per attempt every 2 s. |
| Store the ages of leases that were not renewed since the term began | Chosen: one write a second, only while such leases exist. |

The first term's count is still lost, so recovery needs up to 20 s of running sequencers. `CrashTest`
now checks the 30 s bound at those intervals, and that a renewed attempt survives 20 epochs.

**The concurrent reads.** The checker's change is faithful: the real one loads its files in parallel.
The reader does not read concurrently, though. It sleeps, and then reads the true store at one
instant. For deletions that is the strictest instant, but no read lasts beyond 1.5 s unless its node
is paused, and a read slower than the retention period is allowed to fail. So nothing in the
simulation checked that a long query keeps its version. A scripted case now holds a snapshot for ten
retention periods under compaction and cleanup. It passes, and fails if the snapshot is closed early.

**Result.** At commit `8e3d32a`, which also has refusals stored in intents and data packs stored by
the sequencer, seeds 0 to 99,999 all pass, progress deadlines included. They took 8.0 minutes on 12
threads: 1.3 billion events, 2.5 million commits, 506,000 epochs, 345,000 crashes, 525,000 pauses
and 759,000 deletions.

At `f012541`, with concurrent groups, takeovers and reservation cooldowns, `bin/simulate 0 100000` again had no failing seed.

## A later run

Seeds 0 to 19,999 kept every promise at commit `91955874`, progress deadlines included, with 421,000 commits and 100,000 crashes.
