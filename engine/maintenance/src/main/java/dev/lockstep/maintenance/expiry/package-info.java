/** Deletes the rows that have outlived the TTL of their table. */
@NullMarked
package dev.lockstep.maintenance.expiry;

import org.jspecify.annotations.NullMarked;
