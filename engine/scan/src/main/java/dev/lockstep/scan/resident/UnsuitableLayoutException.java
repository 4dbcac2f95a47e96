package dev.lockstep.scan.resident;

import java.util.Collection;
import java.util.Set;

/** A commit needs more of a resident table than its {@link RowLayout} has. */
final class UnsuitableLayoutException extends RuntimeException {
  private final Set<Integer> missingColumnIds;
  private final Set<Integer> wideColumnIds;

  private UnsuitableLayoutException(
      String message, Set<Integer> missingColumnIds, Set<Integer> wideColumnIds) {
    super(message);
    this.missingColumnIds = missingColumnIds;
    this.wideColumnIds = wideColumnIds;
  }

  static UnsuitableLayoutException ofDelete(Collection<Integer> columnIds) {
    return new UnsuitableLayoutException(
        "a delete compares columnIds=" + columnIds, Set.copyOf(columnIds), Set.of());
  }

  static UnsuitableLayoutException ofWideDecimal(int columnId) {
    return new UnsuitableLayoutException(
        "a decimal of columnId=%d exceeds 64 bits".formatted(columnId), Set.of(), Set.of(columnId));
  }

  Set<Integer> getMissingColumnIds() {
    return missingColumnIds;
  }

  Set<Integer> getWideColumnIds() {
    return wideColumnIds;
  }
}
