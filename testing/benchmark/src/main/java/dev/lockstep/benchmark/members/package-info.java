/** Query nodes without a query engine, of which one machine can run a thousand. */
@NullMarked
package dev.lockstep.benchmark.members;

import org.jspecify.annotations.NullMarked;
