# A producer's transaction becomes visible in parts, and a renamed connector loads again

- Status: limit
- Ids: K23
- Rank: 2
- Found by: a model, reading the manual's caveats

**Symptom.** A query can see some records of a Kafka transaction before the others. A connector with a new name loads its topics from their start.

**Why no fix is possible.** Kafka gives a consumer no transaction boundaries: markers are hidden, records carry no transaction id in Connect, and each partition is read on its own. So the sink cannot know which records of other partitions or tasks belong to a transaction.
Connect has no rename. A renamed connector is the same as a second connector that loads the topic into other tables, which must start at the first record. To keep the progress, copy the positions to the new name before it starts.

**Manual.** [Positions](../../docs/guides/kafka.md#positions).
