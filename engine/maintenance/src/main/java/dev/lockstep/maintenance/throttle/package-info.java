/** Slows writers to the speed of compaction. */
@NullMarked
package dev.lockstep.maintenance.throttle;

import org.jspecify.annotations.NullMarked;
