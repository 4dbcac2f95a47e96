package dev.lockstep.server.service;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;

/** The stated limits on a request. docs/reference/limits.md lists them. */
public enum Limits {
  MAX_JSON_BODY_BYTES(64L << 20, "send rows as multipart file parts"),
  MAX_UPLOAD_BYTES(64L << 30, "split the load, or stage it with the Java client"),
  MAX_JSON_DEPTH(64, "flatten the document, or send it as a string"),
  MAX_OPERATIONS(10_000, "split the commit"),
  MAX_STATEMENTS(256, "split the page, and read each part at the same version"),
  MAX_LIST_LENGTH(100_000, "split the request"),
  MAX_JSON_RESULT_BYTES(64L << 20, "add a LIMIT, or request the result as Arrow"),
  MAX_TIMEOUT_MS(24 * 3_600_000, "pin the version and split the scan");

  private final long value;
  private final String remedy;

  Limits(long value, String remedy) {
    this.value = value;
    this.remedy = remedy;
  }

  public long getValue() {
    return value;
  }

  /** Throws {@code LIMIT_EXCEEDED} if {@code actualValue} is above this limit. */
  public void checkValue(long actualValue) {
    if (actualValue > value) {
      throw createException();
    }
  }

  public LockstepException createException() {
    return new LockstepException(
        ErrorCode.LIMIT_EXCEEDED, "the request exceeds %s=%d; %s".formatted(name(), value, remedy));
  }
}
