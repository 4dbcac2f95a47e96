/** Which members hold which keys, and the steps that change it. See journal/store-members.md. */
@NullMarked
package dev.lockstep.storeserver.placement;

import org.jspecify.annotations.NullMarked;
