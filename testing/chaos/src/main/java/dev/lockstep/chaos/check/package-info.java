/** Judges histories against the guarantees. It performs no I/O and never contacts a cluster. */
@NullMarked
package dev.lockstep.chaos.check;

import org.jspecify.annotations.NullMarked;
