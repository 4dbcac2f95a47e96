/** Divides the per-file work of verifications and backups among the maintenance nodes. */
@NullMarked
package dev.lockstep.maintenance.task;

import org.jspecify.annotations.NullMarked;
