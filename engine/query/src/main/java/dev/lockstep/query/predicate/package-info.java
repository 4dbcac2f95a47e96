/** Translates the conditions of deletes and declared reads to predicates that a commit stores. */
@NullMarked
package dev.lockstep.query.predicate;

import org.jspecify.annotations.NullMarked;
