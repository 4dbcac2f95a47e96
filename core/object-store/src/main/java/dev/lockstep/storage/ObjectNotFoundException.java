package dev.lockstep.storage;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** The object does not exist. Unless the caller expects that, a reference is dangling. */
public final class ObjectNotFoundException extends LockstepException {
  private final String key;

  public ObjectNotFoundException(String key) {
    super(ErrorCode.DATA_CORRUPTED, "object %s does not exist".formatted(key));
    this.key = key;
  }

  public String getKey() {
    return key;
  }
}
