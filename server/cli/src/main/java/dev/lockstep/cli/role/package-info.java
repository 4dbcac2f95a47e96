/** Commands that run one server process. */
@NullMarked
package dev.lockstep.cli.role;

import org.jspecify.annotations.NullMarked;
