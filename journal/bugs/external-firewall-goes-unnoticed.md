# A node behind a firewall that spares its own traffic stays ready

- Status: open
- Ids: retest-outages-3
- Rank: 3
- Found by: an independent tester (a model), testing the fixes of outages

**Symptom.** A rule drops other hosts' packets to the `rpc-port`. The node stays ready. If it is the sequencer of a cluster of two nodes, it keeps that role, and the other node cannot commit and fails `/ready`.

**Cause.** [`ReachabilityCheck`](unreachable-sequencer-keeps-epoch.md) asks peers only after its own ping fails, and that ping never leaves the host.

**Fix.** Not attempted. Each node would have to ask peers all the time, and a single peer's word needs a rule that cannot depose a healthy but busy sequencer.

**Test.** `ReachabilityCheckTest.isUnreachableIfItReachesItselfButTwoPeersDoNot` is expected to fail.
