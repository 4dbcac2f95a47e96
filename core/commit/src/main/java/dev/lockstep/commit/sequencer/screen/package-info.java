/** The sequencer's conflict prechecks, and the reservations of commits that run again. */
@NullMarked
package dev.lockstep.commit.sequencer.screen;

import org.jspecify.annotations.NullMarked;
