# The hot standby

## Problem

At 1,000 commits/s, the first commit after a kill came after 0.53 s, but the p99 was normal only after 17 s. After a freeze those times were 1.6 s and over 20 s.
The feed gave dedicated standbys the nodes of datasets, but not the ledger, the outcomes or the version index. Other standbys had only the datasets that they followed.

## Options

| Option | Verdict |
|---|---|
| Replicate the sequencer's memory: index deltas and outcomes | Prototyped. It must roll back unpublished versions and detect gaps, and a mistake in either misses a conflict. |
| Add the shared nodes to the followers' feed | Not built. It reaches three standbys or none, triples the sequencer's traffic, and the simulation does not run its sender. |
| **Send whole packs to one standby, in the commit protocol** | Chosen. |

Since [the conflict index](conflict-index.md) and the outcomes are immutable nodes, a standby needs only a cache. A takeover runs the same code as on a cold node, including the listing and
the first pack, which protect against an old catalog. The simulation runs the same sender and receiver.

The feed has only new nodes. A standby that has just started lacks the schemas and index roots, so it loads those of the changing tables, 1,024 tables a second.
In `HotStandbyTest`, a takeover and a commit with an old base read 13 nodes from the store before, and none now.

## Timeouts

A prototype's heartbeat timeout of 400 ms was within a factor of three of observed pauses of the collector (168 ms). The hot standby counts packs as heartbeats, so under load it knows
the time of a freeze within milliseconds, and waits 650 ms. Without load, or on another standby, the timeout stays 1 s. [Stalls that stop both nodes](bugs/stall-deposes-sequencer.md) do not count.
