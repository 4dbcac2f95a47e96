# The Kafka Connect sink

Each ingest job needed a hand-written consumer, and the Java client did not load on Java 17. Unless a row has numbers, the options were compared by reasoning and by reading `WorkerSinkTask` of Kafka 4.1.

## Delivery

A task has one way to recover: drop the buffer, read the stream positions, and seek. It never resolves an unknown outcome, because a late commit makes the next one conflict.

| Option | Result |
|---|---|
| `RetriableException` for backpressure, as most sinks do | Loses records. The worker redelivers the batch after a seek, and the records between the position and that batch then look like a gap. The task pauses partitions instead. |
| Trust `preCommit`'s offsets at any time | Can move a position past unread records. Between the request for a seek and the next poll, they are those before the seek. |
| Refuse gaps in offsets | Compaction, transaction markers and filters all leave gaps. |
| `auto.offset.reset=none` to detect deleted records | The worker asks for a position before it opens the task, so a new group fails. It also misses a recreated topic that has grown. |
| **Ask the brokers for the topic id and the log range before each commit** | Chosen. Connect hides its own client settings, so users must repeat them. |
| A new topic id starts a new stream silently | Hides unread records of the old topic, and duplicates a mirrored one. The task fails instead. |

A position after the last record can point at a transaction marker. Once retention deletes that, it looks like a lost record, so an idle task moves past markers with a consumer of its own.
Connect reads aborted records by default and a plug-in cannot change that, so the connector does not start without `read_committed`.

## Rows

| Question | Decision |
|---|---|
| Order of upserts and tombstones | An operation per run would make a file per run. A batch deletes first, and then writes the rows after each key's last tombstone. That needs equal keys to compare equal, so the sink converts key values itself. |
| Finding the record that a node refuses | Halving the batch. Parsing the error's row number needs fewer requests, but depends on message text; validating in the sink would repeat the node's rules. |
| `ADD COLUMN IF NOT EXISTS` | Not used. If another task has added the column as JSON, the string `"1"` would be stored as a number. Without the clause the commit is refused, and the record is encoded again. |
| Type for an integer without a schema | `DOUBLE`. JSON writers print 21.0 as 21, and `BIGINT` cannot widen. An integer that `DOUBLE` would round is invalid. |
| Cached definitions | Wrong guess: a node refuses whatever an outdated definition produces. A test showed that a column added to a route's second table stayed NULL. A column replaced by a JSON column has the same problem as the row above. Every commit now first checks its tables, concurrently with the brokers. |

That check was a separate request, so DDL between it and the commit still got rows that were encoded for the old column. A numeric base would close the gap, but makes tasks that upsert one key conflict. The operation `check_schema` now makes the check part of the commit. The measurements below precede it.

## Speed

`SinkBenchmark`: one task, JSON records of 7 fields into one table, the `s3` profile. Producer, broker, worker, two nodes, store and catalog shared 4 cores with unrelated builds, so differences below about 30% are noise.
Each row is one run, with three rounds after a warm-up.

| Variant | Backlog, 1,000 records/s | Worker CPU per record, µs | Producer-to-query p99 at 100,000/s, ms |
|---|---|---|---|
| No check of definitions | 213, 222, 222 | 4.4, 4.5, 3.6 | 659, 321, 322 |
| **With it** | 194, 187, 188 | 5.8, 6.0, 6.1 | 608, 375, 367 |
| Batches twice as large | 183, 211, 226 | 6.3, 6.0, 5.6 | 1,119, 520, 348 |
| `JsonConverter` instead of bytes | 204, 203, 219 | 5.4, 5.2, 4.8 | 693, 363, 350 |

The nodes took 2.1 to 4.5 µs per record. The first latency round directly follows a backlog of 12 million records, and missed 500 ms in every run; its cause was not profiled.

Wrong guesses: that parsing bytes in the sink beats `JsonConverter`, and that larger batches would double the rate, which equals 50,000 records per commit latency. They were not worth twice the memory.
The worker's profile is flat: parsing 15%, Connect and its consumer 15%, encoding rows 11%, garbage collection 11%, the request body 9%. None of these was optimized.

With `check_schema` and [leader epochs](kafka-truncation.md), on six cores of a machine at a load average of 25 to 90, two runs gave 213, 210, 172 and 225, 222, 217 thousand records a second.
Their p99 was 599, 356, 352 and 686, 493, 371 ms, so the first round still misses.

### Beside Debezium

`bin/compare-sinks` loads one backlog with one task of each sink in turn, for 10 s after a warm-up of 5 s, on the same six cores. Debezium 3.3.1 needs schemas, so all sinks read JSON with a schema in each record.
Upserts cycle through 100,000 keys. Lockstep has the `s3` profile. PostgreSQL 18 has a local disk, `testing/peers/postgresql.conf`, and batches of 5,000 rows that pgjdbc rewrites. Thousand records a second:

| Mode | This sink | Debezium into PostgreSQL | Lowest ratio |
|---|---|---|--:|
| Insert | 144, 132, 109 | 43, 49, 49 | 2.2 |
| Upsert | 105, 128, 106 | 33, 31, 35 | 3.0 |

## Client modules

`LockstepException` and `Query` are documented names, so the Java 17 modules keep their packages, each of which now spans two jars. New names would have needed a translation layer.
Java 17 has no virtual threads: a request gets a thread for health checks only once it has outlasted one probe interval.
