package dev.lockstep.server.auth;

import java.time.Instant;

/**
 * Everything about a token except its secret.
 *
 * @param disabled whether it comes from a backup, and no admin has enabled it yet
 */
public record TokenInfo(
    String id, String name, Grants grants, Instant createdAt, boolean disabled) {}
