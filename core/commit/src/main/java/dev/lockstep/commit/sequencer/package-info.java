/** Orders commits, writes metadata packs and publishes them with one compare-and-swap. */
@NullMarked
package dev.lockstep.commit.sequencer;

import org.jspecify.annotations.NullMarked;
