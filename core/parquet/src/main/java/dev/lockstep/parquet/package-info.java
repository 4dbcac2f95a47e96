/** Writes and reads flat Parquet files, on top of the format structures of parquet-java. */
@NullMarked
package dev.lockstep.parquet;

import org.jspecify.annotations.NullMarked;
