/** Runs histories on both sides, and reports and minimizes the differences. */
@NullMarked
package dev.lockstep.differential.check;

import org.jspecify.annotations.NullMarked;
