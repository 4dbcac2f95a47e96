/** Reads Parquet files, by row or by column. */
@NullMarked
package dev.lockstep.input.parquet;

import org.jspecify.annotations.NullMarked;
