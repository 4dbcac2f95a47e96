/** PostgreSQL's operations on {@code json} and {@code jsonb}, which both executors call. */
@NullMarked
package dev.lockstep.sql.json;

import org.jspecify.annotations.NullMarked;
