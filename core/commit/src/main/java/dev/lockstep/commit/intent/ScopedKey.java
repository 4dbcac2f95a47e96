package dev.lockstep.commit.intent;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/**
 * An idempotency key within the keys of one principal. The sequencer, intents, outcomes and the
 * commit log know only its {@link #encode encoded} form.
 *
 * @param principal a name without U+0000, or {@link #SHARED_PRINCIPAL}
 */
public record ScopedKey(String principal, String key) {
  /** Stands for all tokens that name no principal. Its keys are their own encoded form. */
  public static final String SHARED_PRINCIPAL = "";

  public static final int MAX_KEY_LENGTH = 512;

  private static final String SEPARATOR = "\0";

  public static ScopedKey decode(String encoded) {
    int end = encoded.startsWith(SEPARATOR) ? encoded.indexOf(SEPARATOR, 1) : -1;
    return end < 0
        ? new ScopedKey(SHARED_PRINCIPAL, encoded)
        : new ScopedKey(encoded.substring(1, end), encoded.substring(end + 1));
  }

  /**
   * Returns a text that no other scoped key has. The key comes last, so {@code key#N} keeps its
   * form.
   *
   * @throws LockstepException with {@code INVALID_REQUEST} for an invalid key
   */
  public String encode() {
    if (key.isEmpty() || key.length() > MAX_KEY_LENGTH) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "the idempotency key has length=%d, but must have 1 to %d characters"
              .formatted(key.length(), MAX_KEY_LENGTH));
    }
    if (key.contains(SEPARATOR)) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "the idempotency key must not contain the character U+0000");
    }
    return principal.equals(SHARED_PRINCIPAL) ? key : SEPARATOR + principal + SEPARATOR + key;
  }
}
