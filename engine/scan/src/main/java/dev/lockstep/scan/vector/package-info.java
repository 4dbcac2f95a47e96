/** The column batches that scans, operators and DuckDB exchange. */
@NullMarked
package dev.lockstep.scan.vector;

import org.jspecify.annotations.NullMarked;
