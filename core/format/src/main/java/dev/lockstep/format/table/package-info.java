/**
 * Table manifests and the file entries that they index.
 *
 * <p>A filter is AND and OR over two tests of a column: it is NULL, or its value lies in a range.
 * Values are compared in an encoding whose byte order is SQL order, so a filter cannot fail. A
 * predicate of format version 1 without {@code has_exact_filter} also holds a DuckDB expression,
 * which must be true as well; a row on which it fails does not match.
 *
 * <p>With the feature {@code LATEST_BY}, a writer's file is conditional: a row is skipped if its
 * key has a live row with a greater value just before it. Compaction then picks an S up to which it
 * removes all conditional files, or gives one file {@code resolution} 2 at its own sequence, less
 * the skipped rows. The feature {@code TTL} only adds a field to the schema.
 *
 * <p>Only compaction reads a file's {@code decoded_bytes} and {@code level}, an entry's {@code
 * epoch_second}, a summary's {@code layout} and a schema's {@code min_clustered_id}. Format version
 * 1 lacks them. A file in which every row is live may get a new entry without a rewrite.
 *
 * <p>With the feature {@code DELETION_VECTORS}, so may any other file, with a {@link
 * dev.lockstep.format.table.DeletionVector} of the rows that are not live.
 *
 * <p>A schema has a rollup for each materialized view, identified by the hash of its definition. A
 * file entry references, for each rollup, a Parquet file with the groups of its rows, less those
 * that entries up to an {@code applied_sequence} remove. The ledger counts these references like
 * the entry's own. This is the feature {@code MATERIALIZED_VIEWS}.
 */
@NullMarked
package dev.lockstep.format.table;

import org.jspecify.annotations.NullMarked;
