/**
 * The stored index of writes, which finds the commits that may conflict with a read.
 *
 * <p>Each write has a digest: the hashes of its keys, the hashes of its values in one column, and
 * the ranges of up to three columns. Those are the columns by which commits read the table, and
 * otherwise its key, clustering or time columns. A write stores 16 hashes of each kind, or its
 * share of 256 for the commit, and none if it has more. Larger writes in overlapping ranges remain
 * candidates, so their check grows with their number since the base.
 *
 * <p>Each pack stores the digests of its commits as a segment. The sequencer merges 16 segments
 * into one, which has a digest for each table and the last version of each hash. A check reads the
 * top segments after its base, and their children only where a digest may conflict. Segments merge
 * for 1/16 of the retention period (at least 7.5 s, or 3/8 of a period below 20 s), so copies of
 * deleted values expire too. The head references the root, so every node can read the index, and a
 * new sequencer continues it.
 *
 * <p>Long comparisons take at most half of the cores. One that exceeds its cost limit, or takes 10
 * s, is undecided, and the writer then checks the rows.
 */
@NullMarked
package dev.lockstep.commit.conflict;

import org.jspecify.annotations.NullMarked;
