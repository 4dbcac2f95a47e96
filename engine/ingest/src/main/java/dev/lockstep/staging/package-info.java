/** Encodes rows as Parquet files and uploads them under an intent. */
@NullMarked
package dev.lockstep.staging;

import org.jspecify.annotations.NullMarked;
