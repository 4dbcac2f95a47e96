package dev.lockstep.transaction;

import dev.lockstep.format.schema.TableName;
import java.util.List;
import java.util.OptionalLong;

/**
 * A durable commit.
 *
 * @param replayed true if an earlier request with the same key made the commit
 * @param rowCounts for each operation, as {@link Transaction#apply} returns it; empty for a replay
 * @param skippedRowCount the rows that a MAX FUTURE has excluded; 0 for a replay
 * @param unreachedArchives the views whose expired rows a DELETE has left; empty for a replay
 * @param keptRowCount the new rows that a published branch has left unchanged; empty for a replay
 */
public record CommitResult(
    long version,
    boolean replayed,
    List<OptionalLong> rowCounts,
    long skippedRowCount,
    List<TableName> unreachedArchives,
    OptionalLong keptRowCount) {
  public CommitResult {
    rowCounts = List.copyOf(rowCounts);
    unreachedArchives = unreachedArchives.stream().distinct().toList();
  }

  public static CommitResult ofReplay(long version) {
    return new CommitResult(version, true, List.of(), 0, List.of(), OptionalLong.empty());
  }
}
