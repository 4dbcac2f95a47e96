# Confirming the latest version

## Problem

A latest read called the sequencer, which wrote to ZooKeeper and then read the root pointer. That is three round trips. After 20 ms
without an answer, each node sent its own ZooKeeper write, so a slow sequencer created load on the catalog. In the fault runs of release 0.1.0,
latest reads stopped for 1.0 s when the catalog's leader was killed, and for 2.9 s when it was frozen.

[The manual](../docs/concepts/commit-protocol.md#witnesses) has the protocol that replaced this. A read lease on the sequencer would also need
one round trip, but its safety would depend on clocks.

## Decisions

| Question | Option | Verdict |
|---|---|---|
| Where is it recorded that witnesses are in use? | A node setting, or the format version alone | Not built. A sequencer and a reader that disagree give stale reads, and catalog members may be upgraded after the nodes. |
| | A catalog entry of its own | Not built. Every read of the root would need a second, ordered read. |
| | **The root entry** | Chosen. It holds a count and an incarnation. Addresses are not in it, because members can move. |
| Which port? | A fifth port | Not built. Members on one machine use consecutive blocks of four. |
| | **The guard's port** | Chosen. It already has authentication and TLS. Firewalls may close it to nodes, so the sequencer enables witnesses only after it has reached all of them. |
| How does a witness learn the datasets? | The nodes of the dataset tree | Not built. It sends the root manifest and a path of the tree for each swap, and a witness cannot fetch a node that it lacks. |
| | The changed references, with each merge | Not built. A reader's write-back can overtake the merge, and a sequencer that dies after its swap leaves a gap. |
| | **The changed references, before the swap, keyed by pointer** | Chosen. Whoever merges a pointer, the witness already has its delta. |
| Who refills a witness after a gap? | The sequencer, with all datasets | Not built. The work grows with the number of datasets. |
| | **Readers, with the datasets that they needed** | Chosen. A reference from any version since the gap is current, unless a delta has replaced it. |
| Which witnesses does a read ask? | A majority, with a hedge | Not built. It saves a third of the messages, but a slow witness then costs the hedge's delay. |
| | **All** | Chosen, for the p99. |
| Which threads serve connections? | Virtual threads | 0.57 to 0.75 cores per witness at 7,000 reads/s |
| | **One platform thread each** | 0.39 to 0.42 cores, in the same run with the same requests |

A caller writes to the three sockets itself, and the thread that reads the deciding response wakes it. A frozen witness would
eventually block those writes, so a connection refuses requests beyond 64 KiB in flight.

## Measurements

`WitnessLoad` ran against three member processes on loopback, with continuous commits. No read was stale or failed. Other work kept the
32 cores at a load average near 190, so the latencies mostly measure the wait for a core. Each row has three rounds of 4 s, after one to warm up.

| Simulated nodes | Reads/s | p50, ms | p99, ms | Cores per witness |
|--:|--:|--:|--:|--:|
| 1 | 2,000 | 0.23 to 0.44 | 5 to 14 | 0.10 to 0.11 |
| 1,000 | 6,900 | 1.6 to 2.0 | 14 to 15 | 0.39 to 0.42 |

With 70,000 reads/s offered, the generator completed only 10,000 on that machine. The witnesses' own limit is unknown.

## What went wrong

- All tests passed while no real node could connect. ZooKeeper refuses its SASL digest mechanism unless a system property is set, and the tests ran
  nodes in the members' process, where it was. The cluster still answered correctly, behind the barrier. `NodeFailureTest` now checks that separate processes enable the witnesses.
- The simulation first needed 101 and 140 seeds to catch two deliberate bugs that need a swap which no witness has yet. With a fault that cuts one node off from all witnesses, it needed 24 and 26.
- A witness that starts from a stale catalog replica was not caught in 98 seeds: two witnesses must be behind at once. The deliberate bug now starts a witness empty.
