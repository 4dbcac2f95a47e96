# Failover and intent recovery

## Problem

Two 20-minute fault runs saw dead writers' intents pending for up to 43 s, against a promise of 30 s.
Their logs were not kept, and the first guess was that the machine had stalled. A third history, with
a maximum of 27.6 s, and this five-minute run showed causes that need no stall:

```sh
bin/lockstep chaos --dir D --duration 5m --faults sequencer-partition,catalog-one-way,sequencer-partial,store-503-burst
```

Each row is one run of nine processes on 8 cores of a busy 32-core machine. Times are in seconds.

| Code | Longest pending intent | Commit gap under `catalog-one-way` | Commit p99 between faults | Failed commit requests |
|---|---|---|---|---|
| Release 0.1.0 | 27.8 | 11.0 | 17.6 | 580 of 7,557 |
| With lease ages, takeovers and the catalog changes | 23.7 | 4.9 | 17.4 | 564 of 7,401 |
| Also with reconnection | 11.6 | 3.9 | 3.7 | 18 of 7,103 |

The changes of the second row were not measured one by one.

## Causes

**The lease restarted.** The first failover set its count to zero, and time without a sequencer did
not count. In the 27.6 s case, 10 s had just passed when a catalog fault ended the epoch, and a
second fault interrupted the next 10 s. A recovery that failed had also renewed the lease itself,
since it sends the owner's request.

**A catalog member that could not receive won the election.** With inbound packets dropped, the old
leader's vote still reached the others. They chose it, and tried to connect for the whole 5 s init
limit. Meanwhile the live members refused clients at once, so the clients' handshake timeout grew with
each quick round, and the next attempt on the unreachable member outlasted the election. Members now give up
after 0.8 s, and the timeout grows quickly only if every server times out. The 13 s gap once reported
for `sequencer-partition` did not recur in 18 injections (at most 2.4 s). Reads stalled
for 9 s in that fault too, which suggests the machine; that is not confirmed.

**TCP backed off.** With those two fixed, the longest cases all began with a partitioned node whose
request had failed. Some 7 s after the network had healed, that node still could not reach the
sequencer, and then an intent appeared for a key whose caller had given up. That matches TCP's
retransmission backoff; packets were not captured. A peer that is silent for 3 s now gets a new
connection, and closing the old one discards its unsent data.

**A live node outlasts its client.** On an overloaded machine a node can work on a request, and renew
its intent, after the client's 20 s timeout. The checker counts that time too. It gave
the two longest cases of the next 30-minute run, 19.7 and 16.7 s, both while the cold cluster was overloaded. Outside
those two minutes the longest was 12.0 s.

On a more overloaded machine it gave 9,722 violations, of up to 162 s.

## Whose life a lease measures

A lease measured the node's life, but P5 is about the writer. Timeouts on re-execution had only shortened the excess.

| Option | Verdict |
|---|---|
| Discard the attempt when the client disconnects | Not built. A load that outlasts its client's timeout would be cancelled on every retry, and never commit. |
| Let lookups keep an attempt alive | Not built. A polling client could hold a key pending without limit. |
| Helidon's own idle monitor | Not used. Its source marks a connection as closed once the socket's timeout passes. |
| Finish the attempt, but renew it only while its client or a retry is connected | Chosen. A second thread reads the socket once a commit has run for 1 s. |

With the chosen rule and the deadlines below, the same 30-minute run had no violation, and its longest pending intent was 22.6 s.
That run was overloaded too: over 10,000 commit requests timed out. The rules were not measured separately on processes; each has
a test in simulated time.

A wrong guess surfaced here. The server's 60 s read timeout had never worked, because Helidon 4.5 applies that option only to
clients. The body's stream now has its own timer, and TCP keepalive finds dead hosts.

The sequencer's knowledge that a retry is waiting also explains part of the benchmark's slow commits after a sequencer was
killed. That node had been executing commits too, and their retries waited for the whole lease. An awaited lease now lasts 3 s.
In alternating runs, the commit p99 of seconds 10 to 20 after the kill was 8,880, 9,667 and 15,196 ms before, and 606, 343 and 3,602 ms after.
The guess that this was the only cause was wrong; see [the restarted node](missed-targets.md#commits-through-a-restarted-node).

## The lease across a failover

| Option | Verdict |
|---|---|
| Count only sequencer time, from the first failover (0.1.0) | Up to 20 s plus all outages |
| A short fixed lease for inherited intents | Not built. It could expire an attempt sooner than the documented 10 s. |
| Count all elapsed time | Not built. An outage of 10 s would discard every running bulk upload. |
| 10 s in all, of which 6 s with a sequencer | It costs one catalog write a second while any intent is open. Total outages on 25 machines still left intents pending for 50 s. |
| Answer lookups of late intents with `UNAVAILABLE` | Not built. It would satisfy the checker, and resolve nothing sooner. |
| **Also at most 20 s in all, and a discard at 23 s** | Chosen. An outage of 20 s costs the running uploads. With local outages of all nodes, the catalog and the store, of 10 to 28 s, the longest was 23.2 s. |

A discard is now one catalog write of its own. In a batch it waited behind packs that a store outage held up.

## When to give up an epoch

Release 0.1.0 had one rule: any failure ends the term. On 300 nodes with a saturated store, no
successor finished its start within 10 s, and each began with a cold cache. Yet a sequencer that no node
could reach kept its epoch, because the heartbeat goes only to the catalog.

| Option | Verdict |
|---|---|
| A longer start timeout | Not built. It also delays the replacement of a node that alone has lost the store. |
| Any standby that cannot reach the sequencer takes over | Not built. One isolated node would depose every sequencer. |
| Complaints in the catalog | Not built. They do not show that the winner can reach the others. |
| Retry store requests; hand over only to a node that is measurably better placed | Chosen |

Standbys vote by direct requests, as in Raft's pre-vote. For the store, the sequencer must fail four
probes in 2 s while the standby passes one in 0.5 s, so a store that is slow for everyone moves no epoch.
One probe would be too few: with 70% of requests refused, it would often fail by chance.
`FailoverTest` covers both directions of each rule in simulated time, including a start on a store that takes 14 s
per request.

In the 30-minute run, standbys took over four times by these rules. One was needless: at the end of a total store
outage, the standby's probe succeeded while the sequencer's were still backing off.

A nine-minute run of all fault kinds with seed 2, at commit 64ee1b8, had no violation under 34 faults.
Its longest pending intent was 12.2 s.

## Taking over from a dead process

A killed sequencer cost the whole heartbeat timeout of 1.5 s, although its kernel had reset every connection at once.

| Option | Verdict |
|---|---|
| Probe every 100 ms | Not built. It sends five times the probes, and still notices later. |
| Take over whenever a connection is refused | Not built. A standby behind a rejecting firewall would depose every sequencer. |
| **Hold each probe for 500 ms; take over if it is reset after a successful one, and a second is refused** | Chosen |
| Send every pack to the standbys, to keep their caches warm | Not built. It triples the sequencer's metadata traffic, and standbys also serve queries. |
| **Read the last pack with one request at the takeover** | Chosen. It holds the top levels of every tree. Without it, the commit in `FailoverTest` missed 0.7 s of simulated time. |

The heartbeat timeout, which now only covers frozen processes and lost machines, is 1 s.

Two runs of `lockstep chaos --duration 160s --store-profile s3`, with the sequencer, catalog-leader and witness faults, shared 32 cores with other work:

| Load average | Longest commit gap in two kills | Commit gap in one freeze |
|---|--:|--:|
| 80 to 270, without the read of the last pack | 0.68 s | 1.47 s |
| About 200, with it | 3.37 s | 1.81 s |

The slow kill came in the first seconds of a cold cluster that was already refusing queries, and its epoch took 1.7 s to start. The later one in that run took 0.2 s.
