/** The final results of idempotency keys, stored as sorted runs with key filters. */
@NullMarked
package dev.lockstep.commit.outcome;

import org.jspecify.annotations.NullMarked;
