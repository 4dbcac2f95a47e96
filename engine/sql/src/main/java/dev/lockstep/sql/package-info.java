/** Literals and result types of the SQL dialect. */
@NullMarked
package dev.lockstep.sql;

import org.jspecify.annotations.NullMarked;
