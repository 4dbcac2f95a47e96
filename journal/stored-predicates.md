# Stored predicates

## Problem

Format 1 stored a delete's condition as DuckDB SQL, and every scan evaluated `TRY(condition)`. A comparison
with plain DuckDB showed two wrong assumptions.

- We took that for a function of the row. It is not: where Parquet statistics prove `k < 2`, the optimizer
  removes the cast from `k < 2 OR v::INT = 7`. A deleted row came back once its file shared a scan with another.
- We thought that `TRY` catches every error. An unknown time zone passes through, so one acknowledged delete
  made its table unreadable.

`TRY` also hid errors from the writer, so a statement failed over PostgreSQL and succeeded over HTTP.

## Options

| Option | Verdict |
|---|---|
| Keep SQL, and allow only functions that cannot fail | Not built. Every DuckDB upgrade could change stored data, and a Java scan would need DuckDB. |
| Evaluate every condition at commit | Not built. Each overwrite of streaming ingest would read its table. |
| A typed expression tree with arithmetic and functions | Not built. Each node must match DuckDB for good, and pruning, conflict proofs and scans would each have to learn it. |
| The existing `Filter` (AND, OR, range, IS NULL), made exact; all else evaluated at commit | Chosen |

No node had to be added. `NOT` is pushed to the leaves by asking for the rows on which a condition is false. `<>`,
`ts::DATE =`, `date_trunc` and `LIKE 'prefix%'` are ranges. Constants are stored whole, in an encoding that
widening does not change. The cost: `id % 2 = 0` now reads the table.

The first version also took such a condition as a read of the whole scan. Three cases of `ConflictTest` then reported
false conflicts. Now the writer keeps the SQL in memory for its own exact check, where an error counts as a conflict.
Recovery has only the stored filter, so it may discard an attempt that the writer would have committed.

One token parser replaces three (tokens at commit, DuckDB's syntax tree at commit, stored SQL at scan). It refuses
whatever it is unsure of, which costs only a read. `StoredPredicateTest` compares it with DuckDB. Its first run of
3,600 conditions found a wrong guess: in `v = ANY([0.1::FLOAT, 0.1])` the list gets its type before it meets the
column, unlike in `IN (...)`.

## Deletes of format 1

Tagged versions keep them for good, so they cannot be migrated away. Those with an exact filter ignore their SQL.
For the others, hiding statistics fixes only the first fault. `LegacyPredicates` runs the SQL in a statement of its
own, on the values of the rows, and bisects a batch that fails. Expression rewriting stays on: under it, release
0.1.0 deleted rows on which `k * 1000000000 > 0` overflows. A condition that fails past `TRY` on every row costs
two statements per distinct row, until compaction applies it.
