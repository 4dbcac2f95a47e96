# Measuring the time between two sequencers

## Problem

A new sequencer must resolve overdue intents before it answers, and should let live writers renew the others. So it needs the length of the outage.
That was the difference of two cluster times. With most wall clocks set back, a dead writer's intent stayed open after an outage of 40 s, and P5 had gained the
condition that "most wall clocks must be right". With the clocks set ahead, a short outage discarded live attempts.

## Options

Ending a lease early is safe, because its writer resends. So an upper bound of the downtime is enough.

| Option | Verdict |
|---|---|
| Expire every inherited lease | Not built. Each failover would discard every running upload and interactive transaction. |
| Accept only renewals for 6 s, then expire the rest | Not built. A killed sequencer nearly always leaves its own intents, so commits would pause for 6 s instead of under 1 s. |
| The old sequencer's ephemeral entry as a timer | Not built. It says only whether a session has expired, and no session expires without a quorum. |
| The standbys' view of the heartbeat | Not built. A term that cannot start also writes heartbeats, but accepts no renewal. |
| **Standbys read the revision of `/lease-ages` every second** | Chosen. The last write followed the last read that showed an earlier revision. It needs no witnesses, so it works on an external ZooKeeper. |
| **The entry holds the witnesses' monotonic clocks** | Chosen for a node without such a read. The first plan omitted it, but `letsLiveClientRenewAfterOutageLongerThanLease` requires that an upload survives a short restart of all nodes. |

If neither the node nor a witness has run since the last write, the downtime is unknown, and every inherited lease counts as overdue.
That first happened in three tests that fail over within a second of creating the warehouse, when the only write preceded the witnesses. Their activation now causes a write.
So does a shutdown, because a replacement node can take over within a second of its start.

## Cost

Counted, not timed. An idle sequencer now also writes the entry every second, beside its four heartbeats: an intent may be opened just before a crash.
Each witness gets one more request a second, and the catalog up to four more reads. A silent witness delays each write by 250 ms.
A restart of all nodes and all catalog members ends every open attempt, however short it is.

## Tests

`LeaseDowntimeTest.resolvesIntentBeforeFirstRequestAlthoughAllWallClocksAreBehind` and `keepsLeaseAcrossFailoverAlthoughAllWallClocksJumpAhead` failed without the change.

## Why a catalog outage is a limit

Four of 10,815 intents in recorded histories outlived 30 s while the catalog had no quorum. No design avoids that. A roll-forward and a discard are both catalog writes.
A node that reaches no quorum cannot record a discard elsewhere, because the writer and a sequencer may still reach the catalog and commit. If every swap consulted that
other store, it would be the catalog. Meanwhile no request about the intent's key is answered (`answersNoRequestAboutOverdueIntentDuringCatalogOutage`).
