# A node behind a firewall that spares its own traffic stays ready

- Status: fixed
- Ids: retest-outages-3
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of outages

**Symptom.** A rule dropped other hosts' packets to the `rpc-port`. The node stayed ready. If it was the sequencer of a cluster of two nodes, it kept that role, and the other node could not commit and failed `/ready`.

**Cause.** [`ReachabilityCheck`](unreachable-sequencer-keeps-epoch.md) asked peers only after its own ping had failed, and that ping never leaves the host.

**Fix.** Every 2 s, a node asks the peer that last reached it. If that one does not confirm, it asks three random peers. After three rounds in which all answers are negative:

- A sequencer resigns if it reaches a standby, even on one peer's word. The fault may be that peer's, but traffic passes toward it, so it is the better sequencer either way. Its own peer then reaches it, so the two cannot alternate.
- The node fails `/ready` if at least two peers say so.

A busy node is not deposed: its event loop answers pings, which have 5 s, and a peer that does not answer counts for nothing.

**Failed attempts.** None.

**Cost.** Each node keeps one more connection, with two small calls every 2 s. Of only two nodes, the blocked one stays ready, and commits through the other. With two real nodes and such a rule, a commit through the standby succeeded after 11 s.

**Test.** `ReachabilityCheckTest.isUnreachableIfItReachesItselfButPeersKeepFailing` replaces the expected failure, which asked for the verdict after one round.
`UnreachableSequencerTest.resignsOnceItsOnlyPeerCannotReachIt` covers the sequencer's use of it.
