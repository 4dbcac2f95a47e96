/** Keeps standbys warm, and decides when the sequencer is replaced or resigns. */
@NullMarked
package dev.lockstep.commit.sequencer.failover;

import org.jspecify.annotations.NullMarked;
