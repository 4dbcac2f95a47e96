/** How writers and recovery send requests to the sequencer, and the responses that they get. */
@NullMarked
package dev.lockstep.commit.request;

import org.jspecify.annotations.NullMarked;
