/**
 * Ranges of a dataset's lookup key. They decide which nodes cache which rows, and are never stored
 * with the data. See journal/shards.md.
 */
@NullMarked
package dev.lockstep.format.shard;

import org.jspecify.annotations.NullMarked;
