/** The lockstep command and the local cluster. */
@NullMarked
package dev.lockstep.cli;

import org.jspecify.annotations.NullMarked;
