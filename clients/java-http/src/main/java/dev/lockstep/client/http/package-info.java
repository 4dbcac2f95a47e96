/** The HTTP layer that the Java client and the CLI share. It is not a stable API. */
@NullMarked
package dev.lockstep.client.http;

import org.jspecify.annotations.NullMarked;
