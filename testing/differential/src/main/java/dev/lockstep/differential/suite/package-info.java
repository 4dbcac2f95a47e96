/** Times TPC-H, TPC-DS and a truck fleet's reports against plain DuckDB, and checks each answer. */
@NullMarked
package dev.lockstep.differential.suite;

import org.jspecify.annotations.NullMarked;
