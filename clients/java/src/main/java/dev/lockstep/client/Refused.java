package dev.lockstep.client;

import dev.lockstep.common.ErrorCode;

/** The key has been refused, which is final. A new attempt needs a new key. */
public record Refused(ErrorCode code, String message) implements BeginResult {}
