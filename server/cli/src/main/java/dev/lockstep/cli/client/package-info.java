/** The commands that talk to a running cluster. */
@NullMarked
package dev.lockstep.cli.client;

import org.jspecify.annotations.NullMarked;
