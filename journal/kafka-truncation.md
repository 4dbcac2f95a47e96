# Detecting a Kafka log that was truncated and has grown again

After an unclean leader election, new records get offsets that the sink has already passed. The worker's consumer notices that only while it runs: Connect seeks without a leader epoch.
A task that started after the log had regrown found its position in range, and skipped the new records. The options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| A fingerprint of the last record | A task sees records only after converters and transformations. Compaction or retention can delete that record, and equal records hide a replacement. |
| The offsets of the consumer group, which can hold an epoch | They are not committed with the rows, so a crash leaves a position without one. |
| The leader's current epoch, checked by the consumer's own validation | Asks only whether that epoch ends before the position. It misses a second election that brings back a longer log of an older epoch. |
| **The epoch of the record before the position** | Chosen. One leader writes an epoch, so an offset and its epoch identify the whole log before them. |

`SinkRecord` has no epoch. A session asks the leader once for the end offsets of the epochs from its position on, and ends when the leader's epoch changes, so that this history covers all its records.
The epoch arrives with the end offset that each commit already requests: while the leader stays, there is no additional request. Each election costs the task its buffer and one seek.

| Storage | Result |
|---|---|
| A metadata field in each position | A new stored feature, and a change to the API, the CLI and three clients, for one user. |
| The epoch in the position's high bits, or in its name | `lockstep position set` would need the epoch, and tasks with different epochs would not fence each other. |
| A second stream whose position is the epoch | After `lockstep position set`, it would describe another offset, and fail a correct task. |
| **A second stream with the epoch in its name and the same position** | Chosen. Anything that moves only the first stream, including an earlier plug-in, makes it obsolete. |

A commit now has two operations per partition, and three after an election, so one task can load about 3,000 partitions instead of 9,000.

A position without an epoch gets the log's present one when its task starts; an earlier truncation cannot be known. Nor is the epoch compared once retention has deleted exactly the records before the position.
One false alarm remains: compaction removes every record of the stored epoch while the sink is behind, and a replica that was built afterwards becomes the leader. The error names the command that accepts the log.
