/** The rules for functions, aggregates and operators whose meaning differs between the dialects. */
@NullMarked
package dev.lockstep.sql.postgres.function;

import org.jspecify.annotations.NullMarked;
