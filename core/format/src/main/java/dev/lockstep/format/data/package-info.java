/** The layout of data objects: staging names, data packs and the tails of large Parquet files. */
@NullMarked
package dev.lockstep.format.data;

import org.jspecify.annotations.NullMarked;
