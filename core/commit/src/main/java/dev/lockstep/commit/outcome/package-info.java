/**
 * The final results of idempotency keys, stored as sorted runs with key filters.
 *
 * <p>A commit of {@code key#N} stores the refusals of the earlier runs again, so that they expire
 * with it. A request that reads such a refusal renews it too, so that it outlasts the next run.
 * After 12 hours, a client reads it again before it commits.
 *
 * <p>The sequencer holds at most the last 65,536 outcomes in memory, and 2.8 bytes of filter for
 * each older one. A new key almost never costs a GET, and an old one costs two.
 */
@NullMarked
package dev.lockstep.commit.outcome;

import org.jspecify.annotations.NullMarked;
