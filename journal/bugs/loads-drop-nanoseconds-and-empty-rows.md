# Loads drop nanoseconds, and empty rows that the table cannot hold

- Status: limit
- Ids: K19
- Rank: 2
- Found by: a model, reading the manual's caveats

**Symptom.** Outside a primary key, a timestamp loses its fraction of a microsecond. A CSV row of only delimiters is skipped if one of its columns is NOT NULL.

**Why no fix is possible.** The timestamp types hold microseconds, so the only other choice is a refusal. That would refuse `Instant.now()` and most clock readings of pandas, which the manual has always accepted. Where dropping the fraction would merge rows or choose a column's type, it is refused.
An empty row has no value to store, and the table can hold no such row. Spreadsheets write their unused rows in this way, so a refusal would refuse ordinary files. `empty_rows=null` makes it an error.

**Manual.** [Values](../../docs/reference/input-formats.md#values) and [empty rows](../../docs/reference/input-formats.md#empty-rows).
