/** Reads and restores earlier versions: the commit log, differences between versions, restores. */
@NullMarked
package dev.lockstep.transaction.history;

import org.jspecify.annotations.NullMarked;
