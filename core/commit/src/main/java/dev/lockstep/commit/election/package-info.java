/** Chooses the sequencer and fences its predecessors with an epoch. */
@NullMarked
package dev.lockstep.commit.election;

import org.jspecify.annotations.NullMarked;
