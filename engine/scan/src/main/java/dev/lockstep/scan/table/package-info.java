/** Merges the files and deletes of a table into its live rows. */
@NullMarked
package dev.lockstep.scan.table;

import org.jspecify.annotations.NullMarked;
