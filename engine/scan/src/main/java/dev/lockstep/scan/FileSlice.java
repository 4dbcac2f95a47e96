package dev.lockstep.scan;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * One of {@code count} runs of consecutive row groups, which together are the file of an entry. A
 * slice may be empty.
 */
public record FileSlice(long entryId, int index, int count) {
  public FileSlice {
    checkArgument(index >= 0 && index < count, "index=%s is not below count=%s", index, count);
  }
}
