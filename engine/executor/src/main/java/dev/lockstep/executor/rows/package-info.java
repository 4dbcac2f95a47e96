/** The data structures in which operators hold, hash and sort rows. */
@NullMarked
package dev.lockstep.executor.rows;

import org.jspecify.annotations.NullMarked;
