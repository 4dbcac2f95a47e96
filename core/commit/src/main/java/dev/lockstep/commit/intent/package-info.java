/** Durable records of open commit attempts, at most one per idempotency key. */
@NullMarked
package dev.lockstep.commit.intent;

import org.jspecify.annotations.NullMarked;
