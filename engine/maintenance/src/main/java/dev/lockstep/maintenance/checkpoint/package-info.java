/**
 * Checkpoints, which let old metadata packs die.
 *
 * <p>Metadata holds deleted values, so all live metadata is copied after a change of data. The
 * copies average at most 256 KiB/s. Each is stored for the retention period, so they are also at
 * least 1/12 of a longer period apart. Both delays end at 12 hours.
 */
@NullMarked
package dev.lockstep.maintenance.checkpoint;

import org.jspecify.annotations.NullMarked;
