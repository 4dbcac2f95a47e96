package dev.lockstep.transaction;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** What the writer of a commit has read. */
public sealed interface BaseVersion {
  BaseVersion LATEST = new Latest();
  BaseVersion OMITTED = new Omitted();

  static BaseVersion of(long version) {
    return new Numbered(version);
  }

  /** The writer read {@code version}. A later change to what it depends on is a conflict. */
  record Numbered(long version) implements BaseVersion {
    public Numbered {
      if (version < 0) {
        throw new LockstepException(
            ErrorCode.INVALID_REQUEST, "base_version=%d is negative".formatted(version));
      }
    }
  }

  /** The writer read nothing, so its operations take effect in commit order. */
  record Latest() implements BaseVersion {}

  /** Like {@link Latest}, but only valid if no operation can silently overwrite another's rows. */
  record Omitted() implements BaseVersion {}
}
