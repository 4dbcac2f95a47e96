package dev.lockstep.format.root;

import dev.lockstep.format.schema.TableName;
import java.time.Instant;
import java.util.List;

/**
 * The log record of one version.
 *
 * @param timestamp when the sequencer assigned the version; never before that of the previous
 *     version
 * @param key the idempotency key; empty for maintenance
 * @param changedTables the tables and views that a user's commit changed
 */
public record CommitInfo(
    long version,
    Instant timestamp,
    String key,
    String message,
    boolean maintenance,
    List<TableName> changedTables) {
  public static final String DISCARD_MESSAGE = "discarded by a catalog restore";
  public static final String ROW_EXPIRY_MESSAGE = "expire rows";

  public CommitInfo {
    changedTables = List.copyOf(changedTables);
  }

  /** Returns whether this is a commit by which a TTL has deleted rows. */
  public boolean isRowExpiry() {
    return message.equals(ROW_EXPIRY_MESSAGE);
  }

  /** Returns whether this is the placeholder for a commit that a catalog restore discarded. */
  public boolean isDiscarded() {
    return maintenance && message.equals(DISCARD_MESSAGE);
  }
}
