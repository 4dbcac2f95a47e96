/** Reads, writes, checks and publishes branches. See journal/branches.md. */
@NullMarked
package dev.lockstep.transaction.branch;

import org.jspecify.annotations.NullMarked;
