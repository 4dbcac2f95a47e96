/** The {@code chaos} command: a local cluster, seeded faults, and the recorder and checker. */
@NullMarked
package dev.lockstep.chaos.command;

import org.jspecify.annotations.NullMarked;
