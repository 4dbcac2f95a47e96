/** Change sets: what a commit does, independent of the version that it lands on. */
@NullMarked
package dev.lockstep.format.change;

import org.jspecify.annotations.NullMarked;
