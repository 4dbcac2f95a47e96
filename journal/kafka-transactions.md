# Keeping a producer's transaction in one commit

## Problem

The sink committed whatever one task had polled, so [events and their totals could disagree](bugs/kafka-transaction-is-split.md). Plain records do not say which transaction they belong to. Producers can, in headers.

## Design

Each record has its transaction's id, and any one of them the number of records, since a producer often knows that only at the end. A position is one offset, so a commit takes *groups*: the smallest sets that are closed under both transactions and the order of each partition.
Overlapping transactions thus merge into one group. A partition whose first entry waits does not delay the others.

| Case | Decision | Alternative |
|---|---|---|
| Several tasks | The task fails, and names `tasks.max=1`. | A setting that forces one task. Without it, the headers would be ignored silently. |
| The buffer is full, and nothing can commit | Only partitions without waiting entries are read. If none delivers for 2 s, all are, up to 200,000 records or 32 MiB. | Pausing all would deadlock. Reading all would overflow whenever a backlog is consumed unevenly. |
| A member never arrives | The task fails after 20 minutes. | A shorter timeout would fail while another open transaction hides the member, which brokers allow for 15. |
| A node refuses a member | Batches are halved down to one group, and then the task fails. | Finding the record needs a commit of a part. |
| A member adds a column | The columns commit alone, and the records are consumed again. | Its later members were encoded without the column's type. |

No case loads a part silently. `lockstep.split-transactions=true` gets past a transaction that cannot complete.

## Not built

Debezium states the count in a topic of its own, with events for tables that a connector may not read. Its records need a transformation that sets the headers.
The cost for records with headers was not measured; those without take the earlier path.

## Tests

`ProducerTransactionTest` interleaves three producers across restarts, and checks every state that it sees. `KafkaLogIT` checks every version of 40 transactions on a real broker.
