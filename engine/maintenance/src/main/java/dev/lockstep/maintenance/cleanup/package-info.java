/** Deletes the objects that no retained version or open intent needs. */
@NullMarked
package dev.lockstep.maintenance.cleanup;

import org.jspecify.annotations.NullMarked;
