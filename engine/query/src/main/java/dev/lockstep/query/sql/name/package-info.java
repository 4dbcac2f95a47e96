/** Finds the tables that a syntax tree names, and keeps their names apart. */
@NullMarked
package dev.lockstep.query.sql.name;

import org.jspecify.annotations.NullMarked;
