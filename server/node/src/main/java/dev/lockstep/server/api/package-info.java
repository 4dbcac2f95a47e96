/** The operations of the HTTP API: JSON to service calls and back. */
@NullMarked
package dev.lockstep.server.api;

import org.jspecify.annotations.NullMarked;
