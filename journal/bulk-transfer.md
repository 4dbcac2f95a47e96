# Bulk loads and large results

**Problem.** A Parquet load and an Arrow result should take at most twice as long as in plain DuckDB.
On four cores, 5 million rows of 10 columns took 2.4 times as long to load over HTTP, 10 times through
the Java client and 24 times through Python. The result took 8 times as long in Java.
[Benchmarks](../docs/reference/benchmarks.md#interfaces) has the current method.

Client, two nodes, store and DuckDB shared four cores of a VM whose load average was 20 to 70. The
steps below were timed one after another, so differences under 20% are noise. Only
[the last section](#old-and-new-alternately) alternates builds.

## Roofline

| | DuckDB | Lockstep also has to | Bound on four cores |
|---|---|---|---|
| Load, 176 MB | 3 core-seconds, at zstd level 3, with no `fsync` | Receive and spool the file, hash it before the commit starts, sign and upload 129 MB, which the store hashes twice and syncs | About 0.55 s that overlap nothing, and 0.6 s of conversion and upload |
| Result, 340 MB | 0.3 to 0.4 s | Copy it through a socket | DuckDB's own time, if the copies overlap the scan |

So converting with DuckDB and then uploading leaves almost no margin. A cheaper encoder does.

## Loads

| Option | Verdict |
|---|---|
| Convert with DuckDB, as before | 2.2 s over HTTP. The Java client has no DuckDB, and Arrow input cannot use it. Kept for keyed tables, which it deduplicates. |
| Keep the uploaded pages and rewrite the footer | Not built. The pages must still be decoded, to refuse a damaged file and to get bounds, and 176 MB would be stored instead of 129. |
| Let the Python client send Parquet | Not built. A retry would then need the same bytes, and no longer only the same rows. |
| **Unboxed column buffers, with columns decoded and chunks encoded in parallel** | Chosen. One path serves the node, the Java client, Parquet and Arrow. |

| Step | Before, s | After, s |
|---|---|---|
| Column buffers, Java client | 8.9-9.3 | 1.3-1.7 |
| Column buffers, HTTP | 2.1-2.2 | 1.9-2.5: no gain by itself |
| Encode into the scratch file instead of memory, four uploads instead of two, spool in 256 KiB writes; HTTP | 1.9-2.5 | 1.7-1.8 |
| Copy plain values and dictionary indexes in bulk, keep keys in the hash table, hash in 64 KiB reads; HTTP | 1.5-1.9 | 1.3-1.5, with outliers of 2.8 and 4.0 |
| Column buffers and a parallel fingerprint, Python | 19.5-45 | 6.2-15 |
| Python sends Arrow's buffers without joining them, together with the scratch file step | 6.2-15 | 5.1-6.7 |
| One decoder per Arrow vector instead of a type switch per value, together with the bulk copies; Python | 5.1-6.7 | 3.2-4.5 |

Small files use the same encoder. They have the same size as before, and 100 rows took 74-123 µs
against 79-140 µs in three alternating runs.

Before the bulk copies, a load over HTTP spent 0.24 s receiving, 0.14 s on the fingerprint, 1.2 to
1.4 s encoding while earlier files were uploaded, and 0.17 s on the last upload and the commit. What
remains is mostly zstd, Snappy, SHA-256 and writes to the page cache.

**Python loads still take four times DuckDB's time.** The Arrow stream is twice the size of the
Parquet file, and its fingerprint was about half of the node's samples. It hashes a row-major encoding
of about 850 MB, with timestamps and floats as text, so that batch boundaries and column order do not
count. Stored outcomes depend on that encoding. One hash per column over the raw buffers would have
the same properties at a fraction of the cost, but needs a version in the stored fingerprint.

## Results

| Step | `curl`, s | Java client, s |
|---|---|---|
| Before | not measured; Python 1.8 | 3.2-4.8 |
| Helidon's blocking sockets, 256 KiB writes, and sending while the next batch loads | 0.70-0.83 | 1.7-2.0 |
| Java client: 1 MiB of buffering only | | 1.2-1.5 |
| Java client: a direct executor only | | 1.4-1.7 |
| Java client: both, with 256 KiB | | 0.89-1.03 |
| `streaming_buffer_size` of 16 MiB | 0.55-0.64 | 0.61-0.83 |
| 4 MiB of batches per worker task | 0.60-0.89: no visible gain | 0.58-0.74 |
| Chunks written without allocating | 0.47-0.67 | 0.50-0.81 |

- Helidon's NIO socket writes 8 KiB per system call whatever it is given, which is why larger chunks
  alone had gained nothing [earlier](parquet-encoding.md#second-round-large-loads-and-arrow-results).
- Without the overlap, the undisturbed runs took 0.93-1.14 s instead of 0.55-0.64 s, on a busier machine.
- A 64 MiB stream buffer with batches of 65,536 rows gained nothing.
- `jdk.httpclient.bufsize` gives 0.76-0.94 s by itself, but a library must not set a JVM-wide property.
- Python now parses the stream as it arrives instead of joining it first: 1.0 s to 0.63-0.81 s.

**Outliers of 7 to 11 s** appeared on fresh nodes, and in no CPU profile. The first guess was a TCP
stall. The cause was memory: on this VM, touching 1 GiB of new transparent huge pages took 17 to 22 s,
against 0.9 s for small pages, and Helidon allocates twice the size of every chunk. So one result
walked through 700 MB of new heap. With default JVM options the benchmark's median was 7.6 s and
1.4 s in two runs before `ChunkWriter`, and 0.62 s after it.

**Large results over the PostgreSQL protocol are unchanged**, at about ten times Arrow's time. Half
of the node's samples are on the one thread that reads JDBC rows, where DuckDB's driver makes JNI
calls for single values, and a quarter format them. Encoding `DataRow` messages from Arrow vectors on
several threads would remove the first half. It needs a second encoder for every type and was not built.

## What went wrong

- Sending overlapped loading even for `ENUM` columns, whose dictionary a load replaces, because
  Arrow's reader lists no dictionary until its schema has been read. The test passed on a quiet machine.
- A parallel `forEach` throws at the first failure, while other columns still read the batch that the
  caller then frees. `ColumnTasks` waits for all of them.
- The Python client kept references to the buffers of a reader that refilled one array for every
  batch, and so sent the last batch's values each time. It now copies the batches of a reader.
- The disk seemed to be the limit when `dd` synced 101 MB/s. A minute later it synced 1.4 GB/s.

## Old and new, alternately

Three rounds on fresh clusters without transparent huge pages, at load averages of 50 to 135. Each
figure is the last of 2 to 4 runs, so the nodes are less warm than in the benchmark. Loads use `curl`.
The new build also has every other change since release 0.1.0.

| | Release 0.1.0 | New |
|---|---|---|
| Result in Java, s | 1.96, 1.77, 1.53 | 0.72, 0.49, 0.72 |
| DuckDB's result in the same run, s | 0.31, 0.39, 0.26 | 0.28, 0.27, 0.46 |
| Load over HTTP, s | 3.92, 2.26, 1.81 | 2.02, 1.58, 1.93 |
| DuckDB's load in the same run, s | 1.55, 0.82, 0.67 | 0.69, 0.79, 0.98 |
| Small query in Java, mean in ms | 13.8, 13.7, 8.3 | 11.3, 10.7, 13.3 |
| One-row commit in Java, mean in ms | 127, 63, 56 | 52, 67, 93 |

The result went from 4.5-6.3 times DuckDB's time to 1.6-2.6 times. The load over HTTP went from
2.5-2.8 times to 2.0-2.9 times, so **it meets the target only on a warm node**: 1.7 times in the
benchmark at a load average of 52, and 2.1 times at 135. Hashing the upload while it arrives would
save another 0.14 s, but the fingerprint begins with the commit's other fields, so the request would
have to be parsed before its files. Small requests show no consistent change within this noise.

## All interfaces on the Java executor

One run of `bin/measure-interfaces` at `8494c241`, at raised priority on 32 cores with a load average near 200. Medians in ms.

| Interface | Panel | One-row commit | Export of 1,000,000 rows | Load of those rows |
|---|--:|--:|--:|--:|
| HTTP | 2.6, also as Arrow | 32 | | |
| Python | 2.9 | 32 | 349 | 935 |
| Java | 3.9 | 82 | 321 | 453 |
| psycopg | 1.2 | 64 | | |
| JDBC | 1.2 | 53 | 2,402 | |
| psql | 20 | 76 | 3,010 | 6,464 |
| CLI | 1,429 | 1,674 | 3,242 for 100,000 | Parquet 2,453, CSV 5,539 |
| Plain DuckDB, on all cores | | | 93 | Parquet 125, CSV 342 |

`COPY FROM` and the start of the CLI have the most room. Neither was profiled.
