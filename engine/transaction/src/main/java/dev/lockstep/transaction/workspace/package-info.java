/** The uncommitted state of a transaction: its changes, its reads and the version that it sees. */
@NullMarked
package dev.lockstep.transaction.workspace;

import org.jspecify.annotations.NullMarked;
