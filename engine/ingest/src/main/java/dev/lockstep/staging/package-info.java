/**
 * Encodes rows as Parquet files and uploads them under an intent.
 *
 * <p>Loads reserve their pages, rows and encoder buffers. Large ones share 1/4 of the heap, and one
 * that needs more runs alone. A load whose next rows do not fit frees its memory, waits, and reads
 * its input again.
 */
@NullMarked
package dev.lockstep.staging;

import org.jspecify.annotations.NullMarked;
