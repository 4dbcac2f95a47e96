# Imports: validate once, convert what is unusual

## Problem

An import read only the footer, and identified a file by URI, size and footer checksum. Files from
pyarrow, pandas and Spark showed what that misses:

- Changing one value within the bounds keeps the size and the footer. A corrected file was read from
  a stale cache, a flipped bit gave 2223 for 2222, and `verify` saw neither.
- Invalid UTF-8, malformed JSON and DECIMAL with BYTE_STREAM_SPLIT committed, and then failed queries.
- DuckDB rounded nanoseconds, which an upload truncates.
- Partition values and an evenly spaced pandas index are not columns of the file, so they read as NULL.

## Options

Only the chosen ones were built. The sizes are computed, not measured.

| Detecting a change | Verdict |
|---|---|
| Copy every file | Simplest, but doubles the storage of an archive, which is what an import avoids |
| ETag with `If-Match` | Reads nothing at import, but misses damage, and breaks when a backup restores equal bytes with other part sizes |
| Parquet page CRCs | Optional, and pyarrow omits them by default. A rewritten file has valid ones. |
| Checksums of 64 KiB blocks in a second object | One more GET per cold file, and an object for cleanup to track |
| The same in the manifest entry | 64 KiB of metadata per GiB |
| **About 128 checksums in the entry, with blocks of 64 KiB to 4 MiB** | 512 bytes up to 512 MiB, then 1 KiB per GiB. A cold read fetches up to one extra block at each end of a column chunk. The checksums are part of the cache key. |

| Unusual files | Verdict |
|---|---|
| Constants, sequences, units and calendars in the entry, applied by the scan | No copy, but each reader, pruning and the Iceberg export need every case |
| Refuse them | Partitioned output is the usual output of Spark |
| **Convert them with the code that loads uploads** | Equal values by construction. Costs a copy, which for a partitioned archive is its whole size. |

`ColumnInspector` decodes every value, and keeps a file in place only if a plain cast gives the
upload's values and the statistics of each row group cover its values. The entry's bounds come from
the values. A large Parquet upload to a keyed table passes the same check before DuckDB converts it,
because DuckDB does not verify page checksums.

INT96 stays in place, because it is Spark's default and both decoders truncate it.

A file whose maximum leaves out a NaN is converted, because Iceberg readers skip row groups by that
maximum. Lockstep's encoder and DuckDB write no maximum for such a column chunk.

## Importing a URI twice

Refusing every URI that has an entry would refuse a delete followed by an import until compaction
runs. The import therefore asks whether the entry still has a live row. A converted file records its
source URI, and like a file in place it is not merged for being small. The check runs on the node's
snapshot and not in the sequencer, where listing a table's files would delay all commits.

That alone let four concurrent imports of one file all commit. An import now records a read of its written keys, and the key of an
imported file is its URI. The conflict screen compares it with the entries of later commits, which it reads anyway. Two other designs were not built:
a read of the whole table would conflict with every append, and a digest of the table's imports would make the sequencer list its files.

That check still depended on compaction: once a delete or `CLUSTER BY` had moved the rows, no entry named the URI, and a second import doubled them.

| Option | Verdict |
|---|---|
| A list of all URIs ever imported into the table | Refuses the documented correction, a delete followed by an import, unless it gets an override that doubles rows again |
| Rewrite each imported file alone, and keep its URI | Exact, but `CLUSTER BY` could never merge an archive of small files |
| List the source URIs in each output's entry | Cannot tell which source a live row has, so a merge would turn an accepted import into a refusal |
| **A hidden column with a 64-bit hash of the URI, and the hashes in the entry** | Exact. Costs one dictionary column, only in rewrites of imported rows. |
