/** Generates a history from a seed, without reading any database. */
@NullMarked
package dev.lockstep.differential.grammar;

import org.jspecify.annotations.NullMarked;
