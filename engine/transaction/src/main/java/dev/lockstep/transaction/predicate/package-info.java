/** Turns the conditions that users write into stored predicates over column ids. */
@NullMarked
package dev.lockstep.transaction.predicate;

import org.jspecify.annotations.NullMarked;
