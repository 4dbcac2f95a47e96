/** Turns operations and SQL writes into change sets and checks conflicts. */
@NullMarked
package dev.lockstep.transaction;

import org.jspecify.annotations.NullMarked;
