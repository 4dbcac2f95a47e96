/** Compaction, checkpoints, cleanup and verification. */
@NullMarked
package dev.lockstep.maintenance;

import org.jspecify.annotations.NullMarked;
