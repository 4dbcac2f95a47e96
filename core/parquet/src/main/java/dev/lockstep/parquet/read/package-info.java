/** Decodes Parquet pages into vectors, column buffers or nested values. */
@NullMarked
package dev.lockstep.parquet.read;

import org.jspecify.annotations.NullMarked;
