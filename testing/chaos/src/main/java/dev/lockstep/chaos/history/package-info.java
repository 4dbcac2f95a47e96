/** The record of a run: one JSON event per line. */
@NullMarked
package dev.lockstep.chaos.history;

import org.jspecify.annotations.NullMarked;
