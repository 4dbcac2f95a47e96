package dev.lockstep.duckdb.protocol;

import com.google.common.base.Splitter;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;

/**
 * How a row source's columns reach a child: in DuckDB's memory layout, so that it copies them
 * whole.
 *
 * <p>A chunk is a row count, and for each column a validity bitmap of longs and the values. Text is
 * a list of strings, and then a 16-bit index into it for each row. {@link #END_OF_MESSAGE} or
 * {@link #END_OF_SOURCE} follows the chunks.
 */
public final class VectorLayout {
  /**
   * Takes the id of an execution, and the index of its source, its estimated row count, and {@link
   * #formatColumns its columns}.
   */
  public static final String FUNCTION_NAME = ErrorTranslator.INTERNAL_PREFIX + "rows";

  /** The capacity of DuckDB's vectors. */
  public static final int MAX_CHUNK_ROWS = 2048;

  public static final int END_OF_MESSAGE = 0;
  public static final int END_OF_SOURCE = -1;

  private VectorLayout() {}

  /**
   * The driver's table functions cannot return UUID, JSON, BLOB or lists, so these are text too.
   */
  public static boolean isText(ColumnType type) {
    return switch (type.kind()) {
      case VARCHAR, UUID, JSON, BLOB, LIST -> true;
      default -> false;
    };
  }

  /** Returns the size of a value in DuckDB's vector. Text has a length, a prefix and a pointer. */
  public static int getValueBytes(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> 1;
      case SMALLINT -> 2;
      case INTEGER, DATE, FLOAT -> 4;
      case BIGINT, DOUBLE, TIMESTAMP, TIMESTAMPTZ -> 8;
      case DECIMAL ->
          type.precision() <= 4 ? 2 : type.precision() <= 9 ? 4 : type.precision() <= 18 ? 8 : 16;
      case VARCHAR, UUID, JSON, BLOB, LIST -> 16;
      case STRUCT, MAP -> throw type.kind().createNotStoredError();
    };
  }

  public static int getValidityBytes(int rowCount) {
    return Math.ceilDiv(rowCount, Long.SIZE) * Long.BYTES;
  }

  /** The names of {@code columns} must contain no space and no comma. */
  public static String formatColumns(List<Column> columns) {
    StringJoiner text = new StringJoiner(",");
    for (Column column : columns) {
      ColumnType type = column.type().isNested() ? ColumnType.of(TypeKind.VARCHAR) : column.type();
      text.add(column.name() + " " + type.kind() + " " + type.precision() + " " + type.scale());
    }
    return text.toString();
  }

  public static List<Column> parseColumns(String text) {
    List<Column> columns = new ArrayList<>();
    for (String column : Splitter.on(',').split(text)) {
      List<String> fields = Splitter.on(' ').splitToList(column);
      ColumnType type =
          new ColumnType(
              TypeKind.valueOf(fields.get(1)),
              Integer.parseInt(fields.get(2)),
              Integer.parseInt(fields.get(3)));
      columns.add(new Column(columns.size() + 1, fields.getFirst(), type, true));
    }
    return columns;
  }
}
