/** Emulates {@code pg_catalog} from the snapshot that a statement reads. */
@NullMarked
package dev.lockstep.postgres.catalog;

import org.jspecify.annotations.NullMarked;
