/** Checkpoints, which let old metadata packs die. */
@NullMarked
package dev.lockstep.maintenance.checkpoint;

import org.jspecify.annotations.NullMarked;
