/** The benchmark of queries on a history that is far larger than the caches. */
@NullMarked
package dev.lockstep.benchmark.volume;

import org.jspecify.annotations.NullMarked;
