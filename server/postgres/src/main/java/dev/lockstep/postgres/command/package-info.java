/** Parses the statements that the endpoint interprets itself, and classifies the others. */
@NullMarked
package dev.lockstep.postgres.command;

import org.jspecify.annotations.NullMarked;
