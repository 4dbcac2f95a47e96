/**
 * Durable records of open commit attempts, at most one per idempotency key.
 *
 * <p>Of a lease's 10 s, at least 6 must have had a sequencer, but every lease ends after 20 s. The
 * time between sequencers is measured on the monotonic clock of the standby that takes over, or of
 * a witness. If all of them have restarted meanwhile, every lease ends and writers resend.
 *
 * <p>If a stored pack may hold the commit of a discarded attempt, its intent is marked as discarded
 * and keeps its files until the next epoch has stored a pack.
 */
@NullMarked
package dev.lockstep.commit.intent;

import org.jspecify.annotations.NullMarked;
