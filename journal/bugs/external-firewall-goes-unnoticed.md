# A node behind a firewall that spares its own traffic stays ready

- Status: fixed
- Ids: retest-outages-3
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of outages

**Symptom.** A rule dropped other hosts' packets to the `rpc-port`. The node stayed ready. If it was the sequencer of a cluster of two nodes, it kept that role, and the other node could not commit and failed `/ready`.

**Cause.** [`ReachabilityCheck`](unreachable-sequencer-keeps-epoch.md) asked peers only after its own ping had failed, and that ping never leaves the host.

**Fix.** Every 2 s, a node asks the peer that last reached it. If that one does not confirm, it asks three random peers. After three rounds in which all answers are negative:

- A sequencer resigns if it reaches a healthy standby, even on one peer's word. The fault may be that peer's, but traffic passes toward it, so both nodes can commit through it.
- The node fails `/ready` if at least two peers say so.

A busy node is not deposed: its event loop answers pings, which have 5 s, and a peer that does not answer counts for nothing.

**Failed attempts.** None.

**Cost.** Each node keeps one more connection, with two small calls every 2 s. Of only two nodes, the blocked one stays ready, and commits through the other. With two real nodes and such a rule, a commit through the standby succeeded after 11 s.

**Test.** `ReachabilityCheckTest.isUnreachableIfItReachesItselfButPeersKeepFailing` replaces the expected failure, which asked for the verdict after one round.
`UnreachableSequencerTest.resignsOnceItsOnlyPeerCannotReachIt` covers the sequencer's use of it.

## A bug in the first fix

history-4, rank 2. Found by: an independent tester (a model), testing the core.

**Symptom.** A standby that reached neither the sequencer nor the store was the only peer that answered. The healthy sequencer resigned 17 times in 60 s, and almost no commit succeeded.

**Cause.** The first fix assumed that a standby which answers a ping can sequence. This one took the epoch and could not start. The healthy node took it back, was still denied, and resigned again.

**Fix.** `ResignationPolicy` needs a standby that confirms a write to the store. For faults that this probe misses, such as a cut from the witnesses, a node does not resign again for 1 to 2 minutes, which doubles up to 30.
A standby of 0.3.0 ignores the request for a write and counts as healthy, so only the backoff covers it.

**Cost.** A faulty node that regains the role during its backoff keeps it until the backoff ends, unless a majority replaces it. If no PUT takes less than 3 s, no node resigns.

**Tests.** `UnreachableSequencerTest.doesNotResignToStandbyWithoutStore` and `doesNotResignAgainAfterItsSuccessorHasFailed`.
