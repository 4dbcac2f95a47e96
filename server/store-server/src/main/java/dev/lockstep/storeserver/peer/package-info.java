/** The authenticated HTTP transport between members. */
@NullMarked
package dev.lockstep.storeserver.peer;

import org.jspecify.annotations.NullMarked;
