/** Reads Arrow batches, streams and files, by row or by column. */
@NullMarked
package dev.lockstep.input.arrow;

import org.jspecify.annotations.NullMarked;
