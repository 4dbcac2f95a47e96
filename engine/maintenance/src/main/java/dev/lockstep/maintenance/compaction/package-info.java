/**
 * Continuous compaction: merges small files and makes deletes physical.
 *
 * <p>Each table is compacted by one node. The tables of a dataset share that node, unless their
 * small commits would take more than a quarter of its cores; then up to eight nodes divide them.
 * The next node takes over as soon as it finds one unreachable. For 30 s after a reassignment, the
 * previous node also compacts if a table has 512 uncompacted entries.
 *
 * <p>Sizes are stored bytes, or a quarter of the decoded bytes if that is more, and decoded bytes
 * beyond 1 KiB per row count in full. Memory use therefore does not depend on how well rows
 * compress. Large merges share an eighth of the heap; one that needs more, or sorts by strings,
 * runs in DuckDB.
 *
 * <p>A minor round starts when a table has gained 128 files or deletes, or 32 after 5 s, and writes
 * one pack for the dataset. A file that has been in a pack for five minutes moves to its own
 * object. Rounds take at most half of the cores of a node with other duties, and major steps an
 * eighth. Deletes are applied early if 128 affect a file, or 1,024 the table, or their conditions
 * have 8 MiB.
 *
 * <p>A file of an earlier release with a row group above 128 MiB is rewritten by itself, unless one
 * of its rows exceeds 16 MiB. So is a file whose footer or values contradict the row count or
 * bounds that a client gave an earlier release.
 */
@NullMarked
package dev.lockstep.maintenance.compaction;

import org.jspecify.annotations.NullMarked;
