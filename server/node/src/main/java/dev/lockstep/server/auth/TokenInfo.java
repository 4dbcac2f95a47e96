package dev.lockstep.server.auth;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Everything about a token except its secret.
 *
 * @param expiresAt null if the token is valid until it is revoked
 * @param disabled whether it comes from a backup, and no admin has enabled it yet
 */
public record TokenInfo(
    String id,
    String name,
    Grants grants,
    Instant createdAt,
    @Nullable Instant expiresAt,
    boolean disabled) {}
