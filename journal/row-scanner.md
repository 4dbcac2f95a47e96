# Parsing JSON rows, and loading every format by column

**Problem.** Jackson took 1.0 of the 3.6 ms of a commit request, at about 180 MB/s. NDJSON, large JSON batches and small Parquet files were converted through boxed rows.

## Options

- *A JSON parser of our own.* It would have to reproduce Jackson's limits, encodings and error positions. Not built.
- **Chosen: a scanner on Jackson's buffer.** Jackson parses the first row. The scanner then consumes rows with the same names and flat values, and declines any other, which Jackson
  parses or refuses. It has no error of its own, so no check can be weaker. `RowScannerTest` compares values, messages and positions on 30,000 intact and damaged inputs.
  It subclasses `UTF8StreamJsonParser`, so a Jackson upgrade can break its build. Rows with escapes, nested values or changing names gain nothing.

Parsing fell from 1.0 to 0.53 ms per commit; see [ingest-cost](ingest-cost.md#third-round).

## All formats

`StagingBenchmark`, in the tests of `engine/ingest`, parses, fingerprints and stages ten columns. Both builds ran at the same time on a busy machine, so differences in time
below 25% are noise. Figures are the range of three runs of CPU time, and then allocation. "After" includes the encoder's changes of the same round.

| Format, rows | `781fbe73` | After | Change |
|---|--:|--:|---|
| JSON, 40 | 91-143 µs; 70 KB | 61-71; 56 | Scanner |
| JSON, 1,000 | 1.3-1.8 ms; 509 KB | 0.9-1.3; 434 | |
| JSON, 300,000 | 784-865 ms; 492 MB | 316-320; 162 | Also by column. The scanner alone: 621-680 against 710-729 |
| NDJSON, 40 | 95-102 µs; 107 KB | 57-61; 74 | Scanner, by column |
| NDJSON, 1,000 | 1.6-2.7 ms; 1,435 KB | 0.9-1.2; 566 | |
| NDJSON, 300,000 | 804-885 ms; 428 MB | 324-345; 162 | |
| CSV, 40 | 126-132 µs; 220 KB | 100-104; 188 | No regular expression for plain decimals |
| CSV, 1,000 | 2.5-3.9 ms; 2,361 KB | 1.9-2.0; 1,801 | |
| CSV, 300,000 | 1,082-1,491 ms; 659 MB | 1,031-1,204; 493 | |
| Arrow, 40 | 147-190 µs; 209 KB | 62-138; 148 | Two passes instead of three; unboxed numbers and decimals |
| Arrow, 1,000 | 1.4 ms; 1,780 KB | 1.2-1.7; 1,282 | **No gain in time** |
| Arrow, 300,000 | 454-484 ms; 546 MB | 429-464; 479 | **No gain in time** |
| Parquet, 40 | 127-155 µs; 228 KB | 115; 234 | By column |
| Parquet, 1,000 | 1.0-1.2 ms; 1,213 KB | 0.49; 657 | |
| Parquet, 300,000 | 125-148 ms; 134 MB | 125-145; 134 | None |

## What remains

- Arrow's fingerprint hashes timestamps and decimals as text, and every value with 8 bytes for its name. Stored outcomes fix that encoding.
- Commons CSV is a third of a CSV load. Large inputs of keyed tables, except Parquet, are still converted row by row.
