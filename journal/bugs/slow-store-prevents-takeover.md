# With slow PUTs, no standby replaced a sequencer that had lost the store

- Status: fixed
- Ids: tcore-2
- Rank: 2
- Found by: an independent tester (a model), testing the core

**Symptom.** Every PUT took 0.6 s, and the sequencer lost its path to the store. Commits stopped for 291 s, although both standbys could write.

**Cause.** A standby had to store an object within 0.5 s before any takeover from a live sequencer. The gap to the sequencer's own verdict, no answer in 2 s, keeps a store that is slow for all from deposing anyone.

**Fix.** Once every probe of 6 s has given a reason for a takeover, the standby's write may take 1.5 s, and one more probe must fail after it.

**Failed attempt.** Without that last probe, the end of an outage of all nodes moved the epoch, as `FailoverTest.keepsEpochWhileWritesOfAllNodesHang` showed.

**Limit.** A standby whose write of 16 KiB takes over 1.5 s still waits, since it would nearly fail the sequencer's own test.

**Cost.** A store whose latency stays around 2 s can now move the epoch.

**Test.** `UnreachableSequencerTest.replacesSequencerWithoutStoreAlthoughTheStandbysWritesAreSlow`.
