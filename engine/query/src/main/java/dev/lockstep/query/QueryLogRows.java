package dev.lockstep.query;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The content of {@code information_schema.query_log} that one caller may see. */
@FunctionalInterface
public interface QueryLogRows {
  List<Column> COLUMNS =
      List.of(
          createColumn(1, "end_time", TypeKind.TIMESTAMPTZ),
          createColumn(2, "node", TypeKind.VARCHAR),
          createColumn(3, "tenant", TypeKind.VARCHAR),
          createColumn(4, "token_id", TypeKind.VARCHAR),
          createColumn(5, "dataset", TypeKind.VARCHAR),
          createColumn(6, "outcome", TypeKind.VARCHAR),
          createColumn(7, "executor", TypeKind.VARCHAR),
          createColumn(8, "row_count", TypeKind.BIGINT),
          createColumn(9, "elapsed_ms", TypeKind.DOUBLE),
          createColumn(10, "snapshot_ms", TypeKind.DOUBLE),
          createColumn(11, "queue_ms", TypeKind.DOUBLE),
          createColumn(12, "parse_ms", TypeKind.DOUBLE),
          createColumn(13, "plan_ms", TypeKind.DOUBLE),
          createColumn(14, "fetch_ms", TypeKind.DOUBLE),
          createColumn(15, "execute_ms", TypeKind.DOUBLE),
          createColumn(16, "cpu_ms", TypeKind.DOUBLE),
          createColumn(17, "sql", TypeKind.VARCHAR));

  long HEAP_BYTES_PER_ROW = 2048;

  QueryLogRows UNAVAILABLE =
      () -> {
        throw new LockstepException(
            ErrorCode.INVALID_SQL,
            "information_schema.query_log can be read only by a query, not by a write");
      };

  /** Returns the values of {@link #COLUMNS}. May block. */
  List<List<@Nullable Object>> readRows();

  private static Column createColumn(int id, String name, TypeKind kind) {
    return new Column(id, name, ColumnType.of(kind), true);
  }
}
