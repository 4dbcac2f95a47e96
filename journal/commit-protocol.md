# Commit protocol

## Problem

200 writers commit 100 times a second to tables that they share, through one root pointer. A PUT
takes 30 ms at the median and 120 ms at p99. The budget is 110 / 250 ms and 3 PUTs per commit.

All figures come from `CommitLoad` (docs/commit-protocol.md): one process, modelled latencies, 20 of
2,000 tables per commit, on a 32-core machine that other builds were using at the same time. Each is
one run of 15 to 30 s, so small differences mean nothing.

## Option 1: each writer races on the swap

Commit 9b57426 has it as `RacingWriter`. A writer reads the root, rebases, stores its own metadata
pack and swaps; after a loss it backs off with jitter, and it gives up after 10 s. It records no
outcomes, which favors it. With one shared cache it never reads the winner's pack, which no real
cluster achieves. With 20 caches it behaves like 20 nodes.

| Caches | Offered/s | Done/s | Failed | p50 / p99 ms | PUTs per commit | GETs per commit |
|---|---|---|---|---|---|---|
| 1 | 5 | 5.0 | 0 | 184 / 353 | 2.5 | 2.6 |
| 1 | 15 | 15.1 | 0 | 206 / 3,008 | 3.8 | 1.3 |
| 1 | 100 | 40.7 | 786 of 2,000 | 1,509 / 9,880 | 22.7 | 0.2 |
| 20 | 2 | 1.9 | 0 | 769 / 2,129 | 3.1 | 21.5 |
| 20 | 5 | 3.2 | 15 of 100 | 1,704 / 10,114 | 9.5 | 71.5 |
| 20 | 100 | 10.8 | 1,664 of 2,000 | 4,085 / 9,973 | 83.2 | 275.0 |

The runs at low rates include filling cold caches. A model had predicted a ceiling near 30 commits/s.
That holds for the shared cache. With separate caches, writers already starve at 5 commits/s,
because the GETs of the winner's nodes fall inside the window in which a writer can lose.

## Option 2: a sequencer with group commit (chosen)

| Offered/s | Done/s | Failed | p50 / p99 ms | PUTs per commit | Metadata per commit | Load average |
|---|---|---|---|---|---|---|
| 100 | 99.7 | 0 | 96 / 236 | 1.71 | 17.1 KiB | 38 |
| 100 | 99.7 | 0 | 102 / 249 | 1.66 | 17.0 KiB | 124 |
| 1,000 | 984 | 0 | 229 / 1,106 | 1.04 | 19.5 KiB | 103 |
| 2,000 | 1,322 | 6,276 of 30,000 | 3,126 / 3,773 | 1.01 | 20.2 KiB | 75 |

The target at 100 commits/s is met, narrowly at p99. The target of 2,000 commits/s is missed. The
first run at that rate, under a profiler, did 1,009 commits/s; the table's run came after removing
boxing and a list allocation per node. The machine's load differed, so the gain of that change is not
known, and neither is the ceiling on an idle machine.

A profile at overload put 53% of all samples in the serial section, and 89% of those in
`HeadEditor.apply`: encoding manifests and tree nodes, with no single dominant method. Every commit
gets its own root, so a batch does not share path copies. Encoding file entries on the request
threads, or applying different datasets in parallel, are the next steps; [commit-throughput.md](commit-throughput.md) continues there.

## Decisions inside the sequencer

**The sequencer creates the intents.** The first plan had writers create and renew them in the
catalog. On paper that had three faults. A renewal changes the revision that the publishing
transaction must delete. A timed-out create can land after its attempt was resolved, and revive it.
And the sequencer needs a linearizable read per commit to know that an intent exists. With every
intent write fenced by the epoch, its memory is an exact copy, renewals are RPCs that write nothing,
and the create doubles as the barrier for the outcome lookup. The intent stays on the latency path,
at one RPC and one catalog write, because nothing may be staged before it.

**There is one failure path.** The design called for rebuilding unpublished batches after an unknown
swap. Instead the term ends and writers resend, exactly as in a failover, so the rare path is the
one that every failover test exercises.

**Warm-up only after a miss.** A warm-up is a dry run of the commit, so running it always would
double the work. The serial section tries the cache first and hands a miss back to the request.

**Recovery records no conflict.** It cannot know whether the dead writer would have executed the
request again, so it discards the attempt and lets the client's retry decide.

**Each epoch publishes an empty pack first.** Otherwise an epoch could discard an attempt without
leaving a trace in the store, and a restore would adopt the previous epoch's unpublished pack, with
that attempt in it.

## What went wrong

- Restore first judged a pack complete by walking its strong references. A test with a gap in the
  pipeline showed that the version index references roots weakly, so a pack after the gap passed.
  Restore now checks the packs that the candidate's ledger lists.
- Reservations took three corrections, all prompted by the simulation; see simulation.md.
