/** Reads CSV files, and detects their separator and header. */
@NullMarked
package dev.lockstep.input.csv;

import org.jspecify.annotations.NullMarked;
