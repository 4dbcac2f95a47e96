package dev.lockstep.query;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Snapshot;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A reader who sees only the rows that policies allow.
 *
 * @param claims the values of {@code lockstep_claim}
 * @param latestSnapshot opens the latest version, whose policies govern all versions
 */
public record Tenant(Map<String, String> claims, Supplier<Snapshot> latestSnapshot) {
  public static LockstepException createRefusal(String feature) {
    return new LockstepException(
        ErrorCode.PERMISSION_DENIED, "a token with claims may not use " + feature);
  }
}
