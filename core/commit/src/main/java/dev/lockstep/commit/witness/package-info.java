/** Confirms the latest root pointer in one round trip, without a leader. */
@NullMarked
package dev.lockstep.commit.witness;

import org.jspecify.annotations.NullMarked;
