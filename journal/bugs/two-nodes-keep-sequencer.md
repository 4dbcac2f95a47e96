# A cut between the only two nodes leaves the sequencer in place

- Status: a limit of the design
- Ids: K37
- Rank: 2
- Found by: the developers, from the design

## Symptom

Commits through the other node get 503.

## Why no fix is possible

In a cluster of two nodes with a cut between them, each side sees the same as if the other were at fault. Any rule that replaces the sequencer would also depose a healthy one, and then its successor. Commits through the sequencer's own node continue.

A third node of any duty [decides between them](unreachable-sequencer-keeps-epoch.md). If connections succeed in one direction, [the node that accepts them takes over](external-firewall-goes-unnoticed.md).
Only a relay of commits through the store or the catalog would serve both nodes during a full cut. Until then, the other node fails `/ready`, so a load balancer avoids it.

## Test

`UnreachableSequencerTest.commitsThroughBothOfTwoNodesThatAreCutOffFromEachOther` is expected to fail.
