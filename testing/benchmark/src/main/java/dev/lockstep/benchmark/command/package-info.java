/** The {@code bench} and {@code demo} commands. */
@NullMarked
package dev.lockstep.benchmark.command;

import org.jspecify.annotations.NullMarked;
