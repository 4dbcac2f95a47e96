# After `position set`, the sink skipped the records of a truncated log

- Status: fixed
- Ids: known-5, K4
- Rank: 2
- Found by: an independent tester (a model), testing the known issues

**Symptom.** The position was moved while the connector was stopped. An unclean election then replaced records before it, and the task skipped them.

**Cause.** Moving a position made its epoch stream obsolete, and the task then accepted any log.

**Fix.** The obsolete stream still names an epoch and how far it reached. The task fails if that epoch now ends before both that offset and the position.

**What it cannot see.** A position from a plug-in before 0.3.0 has no epoch until its task first runs, and a broker keeps no epoch of deleted records. See [kafka-truncation](../kafka-truncation.md).

**Failed attempts.** None.

**Cost.** One more request to the broker at the first start after a move.

**Test.** `DeliveryTest.refusesLogThatWasTruncatedAfterPositionMoved`.
