/** Online backups, their pruning, and restoring a warehouse from one. */
@NullMarked
package dev.lockstep.maintenance.backup;

import org.jspecify.annotations.NullMarked;
