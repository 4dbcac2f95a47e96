# Two unreachable sequencers hand the epoch to each other without end

- Status: fixed
- Ids: retest-outages-4
- Rank: 2
- Found by: an independent tester (a model), testing the fixes of outages

**Symptom.** Both nodes with the sequencer duty got a certificate without their `advertised-host`, or a firewall rule on their `rpc-port`. They resigned 23 times within a minute, commits took up to 12 s, and neither was ready. In release 0.3.0, one kept the role and served its own clients.

**Cause.** The [replacement of an unreachable sequencer](unreachable-sequencer-keeps-epoch.md) never asked whether the successor was any better. Neither did the votes. `/ready` failed even on the only node that could commit.

**Fix.**
- A sequencer resigns only if a standby answers its probe.
- A node votes against the sequencer only if it reaches the standby that asks.
- An unreachable node stays ready while it is the sequencer.

An unreachable standby keeps its slot, so it still replaces a dead sequencer at once.

**Tests.** `UnreachableSequencerTest.doesNotResignToUnreachableStandby` and `membersDoNotVoteForUnreachableStandby`; `ClusterDutiesTest.unreachableNodeIsReadyOnlyWhileItIsTheSequencer`.

**Cost.** One more round trip for each vote against a sequencer; not measured. A wrong certificate on the only node with the sequencer duty shows in its log, and no longer in its `/ready`.
