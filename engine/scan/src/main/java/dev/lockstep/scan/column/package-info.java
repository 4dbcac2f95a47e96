/** Immutable decoded columns. */
@NullMarked
package dev.lockstep.scan.column;

import org.jspecify.annotations.NullMarked;
