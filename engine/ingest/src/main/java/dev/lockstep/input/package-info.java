/** Reads CSV, NDJSON, JSON, Parquet and Arrow input as typed rows. */
@NullMarked
package dev.lockstep.input;

import org.jspecify.annotations.NullMarked;
