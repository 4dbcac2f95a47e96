package dev.lockstep.transaction;

import dev.lockstep.format.schema.TableName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the writer read at its base version, in earlier requests. */
public sealed interface DeclaredRead {
  /** Returns how many of the commit's operations the read saw. */
  default long operationCount() {
    return 0;
  }

  /** Rows of a table. A null {@code where} covers all of them. */
  record Rows(TableName table, @Nullable String where) implements DeclaredRead {}

  /**
   * The rows and definitions that a query read. The commit binds it again, but does not run it.
   *
   * @param failed whether the writer got an error, so that an error in binding is expected
   */
  record Query(String sql, List<@Nullable Object> parameters, long operationCount, boolean failed)
      implements DeclaredRead {}
}
