/** The query engine: takes a statement through binding, pruning, fetching and execution. */
@NullMarked
package dev.lockstep.query.engine;

import org.jspecify.annotations.NullMarked;
