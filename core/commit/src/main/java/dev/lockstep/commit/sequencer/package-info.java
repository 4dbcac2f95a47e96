/**
 * Orders commits, writes metadata packs and publishes them with one compare-and-swap.
 *
 * <p>An idle sequencer seals a batch at once, and a busy one at short intervals, with several packs
 * in flight. One thread applies all commits, and copies their entries as the writers encoded them.
 * Maintenance has its own queue, which gets every other turn. A commit whose metadata is not cached
 * leaves the serial section, reads it, and queues again. A younger key cannot reserve tables during
 * another's reservation, or during a cooldown of three times its duration.
 *
 * <p>Version times come from the median of the nodes' clocks, and a clock within 1 s of it counts
 * as right. A node's report names an instant of the sequencer's monotonic clock, so a delay does
 * not change it. If half of the clocks disagree with the others, the half wins that continues the
 * last agreed time. If they never agreed, the half wins that is closer to the {@code Date} of the
 * store's responses. Without that header the slower half wins, and a {@code timestamp} that seems
 * to be in the future gets {@code UNAVAILABLE}.
 *
 * <p>Version 0 gets the store's time if the node that creates it is more than 1 s ahead. While no
 * other node reports, a sequencer takes the median of its own clock, the store's and the catalog
 * leader's. If the store sends no {@code Date}, it has only its own.
 */
@NullMarked
package dev.lockstep.commit.sequencer;

import org.jspecify.annotations.NullMarked;
