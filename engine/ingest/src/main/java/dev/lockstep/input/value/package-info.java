/** Converts Java values and text to the values of a column type. */
@NullMarked
package dev.lockstep.input.value;

import org.jspecify.annotations.NullMarked;
