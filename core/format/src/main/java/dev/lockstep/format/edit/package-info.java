/** Applies change sets to a head, producing the next metadata pack. */
@NullMarked
package dev.lockstep.format.edit;

import org.jspecify.annotations.NullMarked;
