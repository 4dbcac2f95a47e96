/**
 * Deletes the objects that no retained version or open intent needs.
 *
 * <p>Garbage is found in the object ledger, so the cost does not follow the live data. The orphan
 * scan reads the listing and the ledger once, with up to 70 MB of memory, or 1.5 bytes per object
 * if that is more. After an error it continues within a minute; on another node it starts again, at
 * a random key.
 */
@NullMarked
package dev.lockstep.maintenance.cleanup;

import org.jspecify.annotations.NullMarked;
