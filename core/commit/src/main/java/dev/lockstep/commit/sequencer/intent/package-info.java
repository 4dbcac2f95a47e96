/** The sequencer's open intents: their records, lease ages and recovery. */
@NullMarked
package dev.lockstep.commit.sequencer.intent;

import org.jspecify.annotations.NullMarked;
