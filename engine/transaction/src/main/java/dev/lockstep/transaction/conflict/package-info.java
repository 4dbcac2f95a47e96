/** Decides, by reading rows, the conflicts that metadata alone cannot rule out. */
@NullMarked
package dev.lockstep.transaction.conflict;

import org.jspecify.annotations.NullMarked;
