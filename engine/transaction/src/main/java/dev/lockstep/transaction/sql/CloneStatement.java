package dev.lockstep.transaction.sql;

import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.format.schema.TableName;
import org.jspecify.annotations.Nullable;

/** Creates tables that share the files of others. */
public sealed interface CloneStatement extends Statement {
  /** Returns the version of the source, or null for the transaction's base. */
  @Nullable VersionSelector selector();

  record CloneTable(
      TableName table,
      DdlStatement.CreateMode mode,
      TableName source,
      @Nullable VersionSelector selector)
      implements CloneStatement {}

  record CloneSchema(
      String dataset, boolean ifNotExists, String source, @Nullable VersionSelector selector)
      implements CloneStatement {}
}
