/** The log line format. */
@NullMarked
package dev.lockstep.cli.logging;

import org.jspecify.annotations.NullMarked;
