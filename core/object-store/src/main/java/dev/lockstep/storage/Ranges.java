package dev.lockstep.storage;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** Range validation that all {@link ObjectStore} implementations share. */
public final class Ranges {
  private Ranges() {}

  public static void checkRange(long offset, long length) {
    if (offset < 0 || length < 0 || offset + length < 0) {
      throw new IllegalArgumentException(
          "invalid range: offset=%d, length=%d".formatted(offset, length));
    }
  }

  public static LockstepException createTruncatedError(String key, long offset, long length) {
    return new LockstepException(
        ErrorCode.DATA_CORRUPTED,
        "object %s is truncated: it ends before offset=%d, length=%d"
            .formatted(key, offset, length));
  }
}
