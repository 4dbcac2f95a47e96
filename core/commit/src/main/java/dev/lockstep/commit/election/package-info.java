/**
 * Chooses the sequencer and fences its predecessors with an epoch.
 *
 * <p>The sequencer writes a heartbeat every 250 ms. Standbys poll it every 125 ms and keep a probe
 * in flight. One takes over at once if its connection is reset and a new one is refused, and
 * otherwise after 1 s without a heartbeat, or 0.65 s under load. A stall of the catalog or of the
 * standby does not count. If the sequencer reports that it cannot reach the store, a standby takes
 * over only if its own write succeeds.
 *
 * <p>One hot standby receives each pack, and loads the recent outcomes and the metadata of changing
 * tables. The others wait 0.2 s longer, so that it takes over.
 */
@NullMarked
package dev.lockstep.commit.election;

import org.jspecify.annotations.NullMarked;
