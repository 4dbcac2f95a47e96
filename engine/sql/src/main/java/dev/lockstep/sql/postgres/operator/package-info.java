/** PostgreSQL's operators, with its result types and errors. */
@NullMarked
package dev.lockstep.sql.postgres.operator;

import org.jspecify.annotations.NullMarked;
