/** The {@code bench} and {@code demo} commands. */
@NullMarked
package dev.lockstep.cli.bench;

import org.jspecify.annotations.NullMarked;
