# A store of one member loses the writes that its old disk lacks

- Status: open
- Ids: contradiction 20 of the manual
- Rank: 3
- Found by: an independent tester (a model), testing the manual for contradictions

**Symptom.** The guarantees say that a restart on an old or empty disk loses no acknowledged commit. A store of one member, which `cluster up` starts by default, loses the commits that such a disk lacks.
The loss is not silent: after a restart on a disk from before the last commit, the nodes did not become ready, and [named the cause](recorded-url-accepts-copy.md).

**Why no fix is possible.** That disk is the only copy of the rows. Three members survive the fault.

**A related case.** An existing ZooKeeper ensemble lacks the bundled members' rule to catch up before they vote, so a member on an old disk can help to elect a leader that lacks writes. Lockstep cannot change that election. The manual forbids such a start, and the next sequencer adopts the missing commits from the store. This case was not run.

**Test.** `RecoveryTest.keepsWritesIfTheOnlyMemberRestartsOnAnOldDisk` is expected to fail.
