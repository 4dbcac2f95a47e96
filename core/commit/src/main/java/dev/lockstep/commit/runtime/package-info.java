/** The one source of time, randomness, waiting and threads, which a simulation replaces. */
@NullMarked
package dev.lockstep.commit.runtime;

import org.jspecify.annotations.NullMarked;
