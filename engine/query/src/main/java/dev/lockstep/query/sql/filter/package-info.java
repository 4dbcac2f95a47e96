/** Turns the conditions and constants of a statement into filters on its tables. */
@NullMarked
package dev.lockstep.query.sql.filter;

import org.jspecify.annotations.NullMarked;
