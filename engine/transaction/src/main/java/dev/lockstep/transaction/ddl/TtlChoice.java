package dev.lockstep.transaction.ddl;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Ttl;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a restore does with a TTL. Neither choice is a safe default: keeping it can expire the
 * restored rows again, and dropping it keeps rows that must be deleted.
 */
public enum TtlChoice {
  /** Refuses a table that has a TTL, or had one at the restored version. */
  UNSPECIFIED,
  /** Keeps the table's TTL, or else takes that of the restored version. */
  KEEP,
  DROP;

  /** Returns the TTL of a table that has the schema {@code current}, and gets {@code restored}. */
  @Nullable Ttl selectTtl(TableName name, Optional<TableSchema> current, TableSchema restored) {
    TableSchema owner = current.filter(schema -> schema.findTtl().isPresent()).orElse(restored);
    Ttl ttl = owner.properties().ttl();
    if (ttl == null || this == DROP) {
      return null;
    }
    if (this == UNSPECIFIED) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "table %s has or had the TTL %s; restore it with ttl=keep, which can expire the restored rows again, or with ttl=drop (--ttl of the command)"
              .formatted(name, ttl.toSql(owner)));
    }
    if (!restored.findColumn(ttl.columnId()).equals(owner.findColumn(ttl.columnId()))) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "the TTL %s of table %s uses a column that differs at the restored version; restore it with ttl=drop, and run SET TTL"
              .formatted(ttl.toSql(owner), name));
    }
    return ttl;
  }
}
