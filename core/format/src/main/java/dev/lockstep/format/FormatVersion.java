package dev.lockstep.format;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** The version of the storage format, carried by every pack and by the root pointer. */
public final class FormatVersion {
  /** The version that this release writes. It also reads every earlier one. */
  public static final int CURRENT = 6;

  private FormatVersion() {}

  public static void checkSupported(int formatVersion) {
    if (formatVersion < 1 || formatVersion > CURRENT) {
      throw new LockstepException(
          ErrorCode.DATA_CORRUPTED,
          "formatVersion=%d is not supported by this release, which reads versions 1 to %d; upgrade Lockstep"
              .formatted(formatVersion, CURRENT));
    }
  }
}
