package dev.lockstep.format;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** The version of the storage format, carried by every pack and by the root pointer. */
public final class FormatVersion {
  public static final int CURRENT = 1;

  private FormatVersion() {}

  public static void checkSupported(int formatVersion) {
    if (formatVersion != CURRENT) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "formatVersion=%d is not supported by this release, which reads version %d; upgrade Lockstep"
              .formatted(formatVersion, CURRENT));
    }
  }
}
