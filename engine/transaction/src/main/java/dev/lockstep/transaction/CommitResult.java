package dev.lockstep.transaction;

import java.util.List;
import java.util.OptionalLong;

/**
 * A durable commit.
 *
 * @param replayed true if an earlier request with the same key made the commit
 * @param rowCounts for each operation, as {@link Transaction#apply} returns it; empty for a replay
 * @param skippedRowCount the rows that a MAX FUTURE has excluded; 0 for a replay
 */
public record CommitResult(
    long version, boolean replayed, List<OptionalLong> rowCounts, long skippedRowCount) {
  public CommitResult {
    rowCounts = List.copyOf(rowCounts);
  }

  public static CommitResult ofReplay(long version) {
    return new CommitResult(version, true, List.of(), 0);
  }
}
