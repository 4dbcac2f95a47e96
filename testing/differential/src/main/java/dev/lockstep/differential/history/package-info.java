/** The steps of a history. */
@NullMarked
package dev.lockstep.differential.history;

import org.jspecify.annotations.NullMarked;
