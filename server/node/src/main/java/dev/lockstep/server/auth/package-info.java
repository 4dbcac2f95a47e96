/** Tokens and their rights. */
@NullMarked
package dev.lockstep.server.auth;

import org.jspecify.annotations.NullMarked;
