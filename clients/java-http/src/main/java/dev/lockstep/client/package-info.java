/** The Java client. */
@NullMarked
package dev.lockstep.client;

import org.jspecify.annotations.NullMarked;
