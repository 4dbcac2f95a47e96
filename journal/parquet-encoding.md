# Encoding and decoding Parquet

## Problem

A commit of the reference workload has about 20 files of 25 to 500 rows, which is 2,200 files a
second. They are encoded before the data pack's PUT, so the time adds to commit latency. For files
this small, a writer's fixed cost outweighs its cost per value.

## Method

`EncodingBenchmark`, which [`StagingBenchmark`](row-scanner.md#all-formats) has since replaced, encodes 64 different files of 10 columns
with high-entropy values. It reports the thread's CPU time per file in three runs after warm-up. The
machine was a 32-core AMD EPYC at a load average of about 27, so differences below 30% are noise.
The variants ran at the same time, in separate JVMs, before bounds listed distinct values.

```sh
java -cp "input/target/test-classes:$CLASSPATH" dev.lockstep.input.EncodingBenchmark
```

## Writers

Microseconds per file (range of three runs), and bytes. All use zstd level 1. The parquet-java rows
used a throwaway harness around `ParquetWriter`, with a reused zstd context and no Hadoop codecs.

| Writer | 25 rows | 100 rows | 500 rows |
|---|---|---|---|
| `ParquetWriter`, defaults | 273–835, 3,160 | 415–511, 5,421 | 1,294–1,751, 17,191 |
| `ParquetWriter`, no dictionaries | 177–185, 3,154 | 283–339, 5,505 | 959–1,044, 17,196 |
| **Direct pages, zstd from 1 KiB (chosen)** | **20–35, 3,210** | **104–111, 7,291** | **562–609, 16,273** |
| Direct, zstd always | 99–139, 2,250 | 159–164, 4,601 | 396–586, 16,273 |
| Direct, never compressed | 19–27, 3,210 | 65–72, 9,761 | 307–352, 44,622 |
| Chosen, with a new zstd context per page | 17–29, 3,210 | 92–124, 7,291 | 699–772, 16,273 |

- Dictionaries cost a third of `ParquetWriter`'s time and save at most 2% of the bytes. The encoder
  builds them only from 2,048 values on.
- Writing pages and the footer directly, with parquet-java's Thrift structures, is 5 to 9 times
  faster than that at 25 rows and 1.7 times at 500. It also removes parquet-hadoop from the client.
- zstd costs about 10 µs a page however small the page is. Skipping it below 1 KiB saves 80 µs at 25
  rows, for 1 KB more. The worst case is 100 rows, at 58% more bytes. Compaction soon rewrites these
  files, and a pack costs one PUT whatever its size, so the time matters more.
- Pooling zstd contexts saves about 20% at 500 rows.

## What remains

| Step, µs per file | 25 rows | 100 rows | 500 rows |
|---|---|---|---|
| Parse JSON | 29–38 | 96–109 | 614–681 |
| Fingerprint (SHA-256 here) | 17–19 | 47–58 | 325–337 |
| Convert to column types | 13–14 | 46–50 | 210–283 |
| Encode | 20–24 | 89–94 | 503–511 |

A commit of 1,000 rows costs about 3.3 ms from JSON to bytes, or a third of a core at 1x. Encoding is
under a third of that, and its fixed cost is gone: time is proportional to rows. It is not at the
roofline. Without compression a value costs about 65 ns, where a copy would cost a few; the likely
cause is that rows are arrays of boxed values. Parsing straight into primitive column buffers could
save perhaps 1 ms of a commit that waits 60 ms for two PUTs, and would need a typed path through each
input format. It was not built.

## Reading

The first reader used parquet-column's `ColumnReaderImpl`. Seeded fuzzing then made Arrow's reader
throw `OutOfMemoryError` on a damaged file of under a kilobyte, and nodes exit on that error. The
bytecode of parquet-java's RLE and delta decoders shows the same pattern: they allocate whatever
length a page claims. The decoders are now our own and stream, and Arrow messages are checked before
Arrow sees them. The tests compare the decoders with DuckDB. Seven Parquet files from pyarrow (delta,
byte stream split, version 2 pages, INT96, four codecs) were also compared with its Arrow files.

A wrong guess: Arrow's `validateFull` looked like a free guard, but it refused a valid negative
decimal of full precision.

## Bulk loads

5 million rows of 10 columns, a 163 MB Snappy file, sent to a local cluster with `curl`, alternating
with DuckDB's `COPY` of that file to local zstd Parquet on all cores. On one thread, DuckDB took 3.1
to 3.8 s. The machine was heavily shared, so compare only within a row.

| Path | Load average | Lockstep, s | DuckDB, s |
|---|---|---|---|
| Row reader and encoder | 69 | 21.3, 16.0, 14.7 | 2.1, 2.4, 1.6 |
| DuckDB on one thread | 45 | 6.8, 5.6, 6.2 | 0.8, 0.7, 0.6 |
| **DuckDB on several threads (chosen)** | 144 | 8.2, 7.2, 4.2 | 3.8, 3.6, 1.6 |

The last row is 2.0 to 2.7 times DuckDB, so the target of 2 is not shown, and an idle machine would
probably widen the ratio. Receiving and fingerprinting the upload alone takes 0.95 s.

The row reader still handles files below 20,000 rows, casts that can fail, and nanosecond timestamps,
which DuckDB rounds where every other input path truncates. It also runs after DuckDB fails, to name
the row. That fallback at first hid a bug which sent every load but the first through the row reader,
so it is now logged.

## Second round: large loads and Arrow results

`InterfaceBenchmark`, 5 million rows, median of 3 in seconds. The builds ran one after another on a
shared machine, not alternately, so compare each figure with DuckDB's in the same row.

| Build | Load average | DuckDB load | HTTP | Java | Python | DuckDB result | Java result |
|---|---|---|---|---|---|---|---|
| Before | 50-70 | 0.77 | 3.1 | 15.1 | 26.1 | 0.41 | 2.2 |
| Parallel columns, overlapped upload, 256 KiB HTTP chunks | 85-100 | 0.94 | 3.0 | 11.2 | 21.0 | 0.56 | 2.8 |
| Also a result buffer of 1 MiB a thread (800a926) | 35-50 | 0.57 | 2.0 | 6.3 | 13.3 | 0.29 | 2.9 |

The target of 2 times DuckDB is missed: 3.2 to 3.5 for a Parquet load over HTTP, and 5 to 10 for a result.

- **Kept:** the columns of a large row group are encoded in parallel. Encoding was 42% of a Python
  load's samples. The Java load went from 20 to 11-12 times DuckDB, and the Python load from 34 to 22-23.
- **Kept:** the upload of one converted file overlaps the next conversion. HTTP went from 4.1 to
  3.2-3.5 times DuckDB. The rest is spread over receiving, hashing, converting and uploading.
- **Reverted:** both buffers. The guess was that DuckDB's threads stall on the default 1 MB
  `streaming_buffer_size`. In process they do (1.2 s, against 0.55-0.60 s with 32 MB), but the
  end-to-end time did not move. `FROM range(40000000)`, which has the same size and reads nothing,
  takes 1.6 to 2.2 s with `curl`, so the limit is the transport. The hottest Java method is Helidon's
  `NioSocket.write`. Its blocking sockets are the next thing to try, and then the buffers again.
- **Not tried:** a vectorized path for Arrow input. A third of a Python load's samples are the pass
  that fingerprints each value.

[Bulk transfer](bulk-transfer.md) continues from here, and replaces the DuckDB path for tables without
a primary key.
