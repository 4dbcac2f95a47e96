/** Measures one node at rates that the checked benchmark cannot offer. */
@NullMarked
package dev.lockstep.benchmark.flood;

import org.jspecify.annotations.NullMarked;
