/** The stored index of writes, which finds the commits that may conflict with a read. */
@NullMarked
package dev.lockstep.commit.conflict;

import org.jspecify.annotations.NullMarked;
