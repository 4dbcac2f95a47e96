# The Kafka sink can commit a producer's transaction in parts

- Status: open
- Rank: 2
- Found by: an evaluation of the release 0.4.0 (a model)

**Symptom.** A producer writes events to one topic and their total to another, in one transaction. With two tasks, the two tables disagreed in 60 of 121 committed states. No record is lost or repeated, and the tables agree once all partitions are loaded.

**Cause.** A commit covers the records that one task has polled. Nothing tells the task that a transaction has further records.

**Why plain records cannot be kept together.** None of these was built.

- A `SinkRecord` has no producer id, and the consumer hides the commit markers.
- A raw fetch has the producer id and the markers of one partition. Only the coordinator's internal topic lists a transaction's other partitions.
- The coordinator writes the markers to the partitions one by one. The `read_committed` end offsets of several partitions are therefore no consistent cut, even if one request reads them.
- Two tasks commit separately, so one task would have to own all partitions.

**Records that identify their transaction** in headers [commit together](../kafka-transactions.md).

**Workaround.** Add those headers. Or write everything that must agree as one record, and route it to several tables with `lockstep.tables`.

**Test.** None. The fake topics have no transactions, and on a real broker the split depends on timing.
