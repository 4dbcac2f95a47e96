/** Intents, the sequencer, idempotency, recovery and retention. */
@NullMarked
package dev.lockstep.commit;

import org.jspecify.annotations.NullMarked;
