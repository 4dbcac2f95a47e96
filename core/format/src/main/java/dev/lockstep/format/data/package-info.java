/**
 * The layout of data objects: staging names, data packs and the tails of large Parquet files.
 *
 * <p>Files use dictionaries and zstd. A file in a pack may instead have delta-encoded integers and
 * no statistics.
 *
 * <p>Lockstep's encoder ends a row group at 32 MiB of values. DuckDB ends one by its row count, so
 * a file of DuckDB with a row group above 128 MiB is encoded again before its commit, unless it has
 * a value above 16 MiB. No writer stores a value above 128 MiB. A scan reads row groups and pages
 * of any size that these writers produced: it streams large pages. It divides a column above 128
 * MiB by its values' lengths, also in an imported file.
 *
 * <p>A file above 1 MiB has one checksum per block between its last column chunk and its footer.
 * The block size is the least power of two from 4 to 64 KiB with which that many checksums cover
 * the body. Writers choose the least that gives at most 4,096 blocks; format version 1 always used
 * 64 KiB. Parquet readers never see those bytes. The entry holds the checksum of that tail, so
 * ranged reads are verified.
 *
 * <p>Imported files keep their own names and location. Lockstep never deletes them. Their block
 * checksums are in the entry. The block size is 1/128 of the bytes before the footer, rounded up to
 * a power of two between 64 KiB and 4 MiB. An entry from format version 1 has only the footer's
 * checksum, until compaction replaces it; readers of such an entry use {@code import-checksums/}. A
 * file that an import converted is an ordinary file whose entry records the source URI. A
 * compaction output with imported rows has the extra column {@code c2000000000}: the first 8 bytes
 * (little-endian) of the SHA-256 of each row's source URI, or NULL. Its entry lists those ids.
 */
@NullMarked
package dev.lockstep.format.data;

import org.jspecify.annotations.NullMarked;
