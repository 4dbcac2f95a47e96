package dev.lockstep.storage;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** A conditional write found an object with different content under its key. */
public final class ObjectAlreadyExistsException extends LockstepException {
  private final String key;

  public ObjectAlreadyExistsException(String key) {
    super(ErrorCode.INTERNAL, "object %s already exists with different content".formatted(key));
    this.key = key;
  }

  public String getKey() {
    return key;
  }
}
