/** Checks that everything which retained versions reference is stored and intact. */
@NullMarked
package dev.lockstep.maintenance.verification;

import org.jspecify.annotations.NullMarked;
