/** Continuous compaction: merges small files and makes deletes physical. */
@NullMarked
package dev.lockstep.maintenance.compaction;

import org.jspecify.annotations.NullMarked;
