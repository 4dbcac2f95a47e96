# Column batches

## Problem

A commit of `fleet` writes 21 files of 46 rows on average, and most have fewer than 20. As Parquet, each had a page header and a footer entry for every column, which the writer encoded and every replica and the compactor parsed again.
The compactor spent 0.73 ms per commit on opening and decoding them.

## Design

A batch has, for each column, its id, its stored type and scale, a bitmap of NULLs, and bit-packed offsets from the minimum. Strings have a dictionary if a quarter or fewer are distinct.
It stays an ordinary file in a pack, with a location, a checksum, bounds and a ledger reference. So the sequencer, cleanup, backups and `verify` are unchanged.

| Question | Choice | Rejected |
|---|---|---|
| How a reader knows the encoding | A field of the entry, and a feature bit. A client's description cannot set it. | A magic number. Code that assumes Parquet would fail only at run time, and a client could upload a batch, whose only validation is its checksum. |
| Where the reader joins | `Segment`, which holds the batch's bytes and returns the same `VectorDecoder.Result` as Parquet. Scans, resident tables, conflict checks and DuckDB's row sources needed no change. | A second kind of segment, which every filter and key index would have to know. |
| Types | The stored type and scale are in the batch, because a table keeps only its current schema, and a clone copies entries without it. | A schema id. |
| Bounds | Exactly those of the Parquet encoder, so that pruning and conflict screening do not depend on the encoding. | Omitting the value lists of measures. It would shrink entries, but change which commits the sequencer can clear by itself. Not measured. |
| Order of rows | That of the input below 2,048 rows, as before. | Sorting by the lookup key. Resident tables group rows by that key anyway. |
| Limits | 4,096 rows, 256 KiB decoded and 16 KiB in one string column, which Parquet would compress. Nested columns stay Parquet. | |

What would have broken silently, and why it does not:

- `PackedDeletes` copies an equality delete out of its pack unconverted. Deletes are never batches, and `DataFile` refuses a batch outside a pack.
- An Iceberg export already rewrites every packed file. `RowGroupWriter` copies chunks only from large files.
- The Java client shares the `Stager`, and a node inspects its files as Parquet. Only a node's own loads ask for batches.

## Measurements

[small-commits](small-commits.md) has the setup. **The gain is on the readers' side, and smaller than planned.**

| Per commit | Parquet | Batches |
|---|--:|--:|
| Ingest, ms; KB | 5.33; 1,262 | 5.21; 1,263 |
| A replica with 640 queries/s, ms; KB | 10.9; 2,006 | 10.9; 1,810 |
| Written to the store by all duties, KB | 127 | 118 |

*Wrong guess:* that the encoding would save 0.9 ms. The writer's 0.33 ms are mostly bounds, value lists and the entry, which both encodings need. On the compactor, the gain cannot be told from that of the [tail flush](tail-flush.md), which came in the same build.

## Tests

`BatchRoundTripTest` compares the decoded values and the bounds with Parquet's, for every type and bit width. `TableHistory` writes about half of the small files of all scan tests as batches.
The differential test and `chaos` count `batch_reads`, and `chaos` fails without one.
