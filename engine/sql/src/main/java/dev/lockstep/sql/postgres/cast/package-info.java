/** PostgreSQL's casts, implicit coercions and representations of values. */
@NullMarked
package dev.lockstep.sql.postgres.cast;

import org.jspecify.annotations.NullMarked;
