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

## Measurements

Three sequencer processes, three catalog members and a store with the `s3` profile ran on a quiet 32-core machine, with default settings. About 2,000 writers sent 1,000 synthetic commits a second
to 20,400 tables, with numeric bases. Their data PUT was a modelled delay. The sequencer was killed after 28 s, and its successor frozen after 50 s. Each cell has three alternating runs.
The writers' histories had no lost update; the tables were not read back.

| | With the conflict index (`3657f919`) | Also the hot standby (`703bb56e`) |
|---|--:|--:|
| Kill: first gap, ms | 854, 865, 862 | 714, 721, 731 |
| Kill: longest later gap, ms | 383, 1,586, 1,406 | None above 250 |
| Kill: seconds with a p99 above 350 ms | 6, 9, 7 | 4, 3, 4 |
| Kill: refused requests | 602, 1,784, 863 | 0 |
| Freeze: first gap, ms | 1,535, 1,447, 1,451 | 1,027, 943, 942 |
| Freeze: seconds with a p99 above 350 ms | 10, 8, 10 | 7, 5, 5 |
| Freeze: refused requests | 1,580, 1,656, 2,927 | 1,466, 666, 686 |

In a local run with a gap of 748 ms, the term started in 255 ms. Two later changes were not measured: requests wait for a starting term instead of backing off for up to 100 ms,
and one request to the store left the serial path of the start.
