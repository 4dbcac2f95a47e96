package dev.lockstep.server.auth;

import java.time.Instant;

/** Everything about a token except its secret. */
public record TokenInfo(String id, String name, Grants grants, Instant createdAt) {}
