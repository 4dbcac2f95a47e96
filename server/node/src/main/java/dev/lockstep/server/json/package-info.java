/** Streaming JSON for requests and results. */
@NullMarked
package dev.lockstep.server.json;

import org.jspecify.annotations.NullMarked;
