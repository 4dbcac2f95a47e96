/** The HTTP server: routing, authentication, admission and error responses. */
@NullMarked
package dev.lockstep.server.http;

import org.jspecify.annotations.NullMarked;
