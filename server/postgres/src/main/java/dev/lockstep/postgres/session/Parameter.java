package dev.lockstep.postgres.session;

import org.jspecify.annotations.Nullable;

/**
 * The value of a parameter in a Bind message.
 *
 * @param untypedText what the client sent, if that is text and it has declared no type for it
 */
record Parameter(@Nullable Object value, @Nullable String untypedText) {
  static final Parameter NULL = new Parameter(null, null);
}
