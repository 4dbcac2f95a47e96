/** Buffers columns, and encodes them as Parquet files. */
@NullMarked
package dev.lockstep.parquet.write;

import org.jspecify.annotations.NullMarked;
