/** PostgreSQL's arithmetic on a numeric without a fixed scale, which both executors call. */
@NullMarked
package dev.lockstep.sql.numeric;

import org.jspecify.annotations.NullMarked;
