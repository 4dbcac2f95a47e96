/** Resolves the names of relations and columns in a PostgreSQL statement. */
@NullMarked
package dev.lockstep.sql.postgres.scope;

import org.jspecify.annotations.NullMarked;
