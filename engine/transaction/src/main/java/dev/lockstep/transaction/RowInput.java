package dev.lockstep.transaction;

import dev.lockstep.staging.RowSource;
import dev.lockstep.staging.StagedFile;
import java.util.List;

/** The rows of an operation. */
public sealed interface RowInput {
  static RowInput of(RowSource source) {
    return new Unstaged(source);
  }

  /** Rows that this node encodes and stages. */
  record Unstaged(RowSource source) implements RowInput {}

  /** Files that the client wrote for table {@code tableId}, under the prefix of its attempt. */
  record Staged(long tableId, List<StagedFile> files) implements RowInput {
    public Staged {
      files = List.copyOf(files);
    }
  }
}
