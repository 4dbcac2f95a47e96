# A sequencer that no node can reach is never replaced

- Status: fixed
- Ids: deployment-3, K37
- Rank: 1
- Found by: an independent tester (a model), testing deployments

## Symptom

Five nodes, two of them with the sequencer duty. After a wrong certificate or a firewall rule on the sequencer, all commits through other nodes got 503, and every node was ready.

## Cause

Only standbys voted, and the sequencer counted for itself. A single standby never had a majority. A node that could not reach itself only logged a warning.

## Fix

- A lone standby asks up to five other members, which probe the sequencer while they are asked (`SequencerObserver`). Each votes against it after 2 s without an answer. The standby needs a majority of all of them, itself and the sequencer.
  Both nodes choose the same voters, who [must reach the standby](unreachable-sequencers-alternate.md), so they cannot alternate. Members do not vote beside two or more standbys, because two different majorities could.
- A node that neither itself nor its peers can reach resigns if it reaches a standby, and fails `/ready` unless it is the sequencer (`ReachabilityCheck`). Its own failed ping is not enough, because NAT can cause that.

Safety does not depend on either rule: the epoch fences the previous sequencer.

## What remains of K37

[A cut between the only two nodes](two-nodes-keep-sequencer.md) is a limit of the design.
One catalog or store member down and another restarting leaves one of three, which is no majority. [Large PUTs that fail](large-puts-keep-epoch.md) have their own fix.

## Tests

`UnreachableSequencerTest`, `ReachabilityCheckTest`, and the chaos fault `sequencer-unreachable`.

## Cost

Each node pings itself every 2 s. A takeover by the votes of members takes about 5 s.
