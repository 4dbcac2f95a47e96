/** Node assembly, the HTTP API, authentication and metrics. */
@NullMarked
package dev.lockstep.server;

import org.jspecify.annotations.NullMarked;
