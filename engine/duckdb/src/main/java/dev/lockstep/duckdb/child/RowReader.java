package dev.lockstep.duckdb.child;

import static java.util.Objects.requireNonNull;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.TypeTree;
import java.sql.Blob;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.duckdb.DuckDBStruct;
import org.jspecify.annotations.Nullable;

/** Converts a JDBC result to the Java values of a query result. */
public final class RowReader implements AutoCloseable {
  private static final long INFINITE_DAYS = Integer.MAX_VALUE;

  /** The types to respell, and the quoted names and enum values to skip. A type follows a name. */
  private static final Pattern TYPE_PART =
      Pattern.compile(
          "(?<null>\"NULL\"(?=[,)\\[]|$))|(?<quoted>(?:\"[^\"]*+\")++|'[^']*+')|TIMESTAMP WITH TIME ZONE");

  private final ResultSet resultSet;
  private final List<ResultColumn> columns;

  private final List<TypeTree> types;
  private final long maxRowBytes;
  private long rowBytes;
  private String sizeErrorFormat = RowBatch.ROW_SIZE_ERROR_FORMAT;

  /**
   * Starts the query {@code sql}. A row that needs more heap than {@code maxRowBytes} is refused.
   */
  public RowReader(Connection connection, String sql, long maxRowBytes) throws SQLException {
    this.maxRowBytes = maxRowBytes;
    ResultSet started = Jdbc.query(connection, sql);
    try {
      List<ResultColumn> reported = readColumns(started.getMetaData());
      if (Jdbc.hasGarbledType(reported)) {
        started.close();
        reported = Jdbc.describeColumns(connection, sql);
        started = Jdbc.query(connection, sql);
      }
      this.columns = reported;
      this.types = columns.stream().map(column -> TypeTree.parse(column.type())).toList();
    } catch (SQLException | RuntimeException e) {
      started.close();
      throw e;
    }
    this.resultSet = started;
  }

  static List<ResultColumn> readColumns(ResultSetMetaData metadata) throws SQLException {
    List<ResultColumn> columns = new ArrayList<>();
    for (int i = 1; i <= metadata.getColumnCount(); i++) {
      columns.add(
          new ResultColumn(
              metadata.getColumnLabel(i), normalizeType(metadata.getColumnTypeName(i))));
    }
    return List.copyOf(columns);
  }

  /** Converts DuckDB's spelling of a type to that of {@link ResultColumn#type}. */
  public static String normalizeType(String type) {
    return TYPE_PART
        .matcher(type)
        .replaceAll(
            match ->
                match.group("null") != null
                    ? "INTEGER"
                    : match.group("quoted") != null ? "$0" : "TIMESTAMPTZ");
  }

  /** Reads rows until they take {@code maxBytes} of heap or the result ends, which closes it. */
  public RowBatch readBatch(long maxBytes) throws SQLException {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    long byteCount = 0;
    while (byteCount < maxBytes) {
      if (!resultSet.next()) {
        resultSet.close();
        return new RowBatch(columns, rows, true);
      }
      rowBytes = RowBatch.VALUE_OVERHEAD_BYTES;
      @Nullable Object[] row = new Object[columns.size()];
      for (int i = 0; i < row.length; i++) {
        row[i] = readValue(DriverValue.ofCurrentRow(resultSet, i), types.get(i));
      }
      rows.add(Arrays.asList(row));
      byteCount += rowBytes;
    }
    return new RowBatch(columns, rows, false);
  }

  /** Returns all rows of a planning query, which together must fit the limit of one row. */
  public RowBatch readAllRows() throws SQLException {
    sizeErrorFormat =
        "planning the statement needs more than %d MiB of memory; shorten it, or join its lists as tables";
    RowBatch batch = readBatch(maxRowBytes);
    if (!batch.last()) {
      throw createSizeError();
    }
    return batch;
  }

  @Override
  public void close() throws SQLException {
    resultSet.close();
  }

  private LockstepException createSizeError() {
    return new LockstepException(
        ErrorCode.LIMIT_EXCEEDED, sizeErrorFormat.formatted(maxRowBytes >> 20));
  }

  /** Refuses a list or map by its length alone, before any element is converted. */
  private List<DriverValue> listElements(DriverValue value) {
    List<DriverValue> elements = value.listChildren();
    if (elements.size() > (maxRowBytes - rowBytes) / RowBatch.VALUE_OVERHEAD_BYTES) {
      throw createSizeError();
    }
    return elements;
  }

  private void countBytes(long byteCount) {
    rowBytes += byteCount;
    if (rowBytes > maxRowBytes) {
      throw createSizeError();
    }
  }

  private @Nullable Object readValue(DriverValue value, TypeTree type) throws SQLException {
    countBytes(RowBatch.VALUE_OVERHEAD_BYTES);
    if (value.isNull()) {
      return null;
    }
    return switch (value.getType()) {
      case TIMESTAMP -> toTimestamp(value.getLong(), ChronoUnit.MICROS);
      case TIMESTAMP_S -> toTimestamp(value.getLong(), ChronoUnit.SECONDS);
      case TIMESTAMP_MS -> toTimestamp(value.getLong(), ChronoUnit.MILLIS);
      case TIMESTAMP_NS -> toTimestamp(value.getLong(), ChronoUnit.NANOS);
      case TIMESTAMP_WITH_TIME_ZONE -> toInstant(value.getLong());
      case TIME -> {
        if (value.getLong() == TimeUnit.DAYS.toMicros(1)) {
          throw new LockstepException(
              ErrorCode.INVALID_SQL, "a result cannot hold the TIME 24:00:00; cast it to text");
        }
        yield value.getObject();
      }
      case LIST, ARRAY -> {
        List<@Nullable Object> elements = new ArrayList<>();
        for (DriverValue element : listElements(value)) {
          elements.add(readValue(element, type.children().getFirst()));
        }
        yield elements;
      }
      case MAP -> {
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        for (DriverValue entry : listElements(value)) {
          List<DriverValue> pair = entry.listChildren();
          entries.put(
              readValue(pair.get(0), type.children().get(0)),
              readValue(pair.get(1), type.children().get(1)));
        }
        yield entries;
      }
      case STRUCT -> {
        Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        List<DriverValue> children = value.listChildren();
        for (int i = 0; i < children.size(); i++) {
          fields.put(
              type.fieldNames().isEmpty() ? "element" + (i + 1) : type.fieldNames().get(i),
              readValue(children.get(i), type.children().get(i)));
        }
        countBytes(RowBatch.estimateBytes(fields.keySet()));
        yield fields;
      }
      case UNION -> {
        List<DriverValue> members = value.listChildren();
        int tag = ((Number) requireNonNull(members.getFirst().getObject())).intValue();
        yield readValue(members.get(tag + 1), type.children().get(tag));
      }
      default -> {
        Object scalar = convert(value.getObject());
        countBytes(RowBatch.estimateBytes(scalar) - RowBatch.VALUE_OVERHEAD_BYTES);
        yield scalar;
      }
    };
  }

  private static LocalDateTime toTimestamp(long count, ChronoUnit unit) {
    if (Math.abs(count) == Long.MAX_VALUE) {
      return count > 0 ? LocalDateTime.MAX : LocalDateTime.MIN;
    }
    return LocalDate.EPOCH.atStartOfDay().plus(count, unit);
  }

  private static Instant toInstant(long micros) {
    if (Math.abs(micros) == Long.MAX_VALUE) {
      return micros > 0 ? Instant.MAX : Instant.MIN;
    }
    return Timestamps.toInstant(micros);
  }

  /** Converts a scalar, or the content of a VARIANT, whose type is not known in advance. */
  private static @Nullable Object convert(@Nullable Object value) throws SQLException {
    return switch (value) {
      case null -> null;
      case Number _, String _, Boolean _, UUID _, LocalTime _, LocalDateTime _, byte[] _ -> value;
      case LocalDate date when date.toEpochDay() == INFINITE_DAYS -> LocalDate.MAX;
      case LocalDate date -> date.toEpochDay() == -INFINITE_DAYS ? LocalDate.MIN : date;
      case Timestamp timestamp -> timestamp.toLocalDateTime();
      case OffsetDateTime timestamp -> timestamp.toInstant();
      case Blob blob -> blob.length() == 0 ? new byte[0] : blob.getBytes(1, (int) blob.length());
      case java.sql.Array array -> {
        List<@Nullable Object> elements = new ArrayList<>();
        for (Object element : (Object[]) array.getArray()) {
          elements.add(convert(element));
        }
        yield elements;
      }
      case DuckDBStruct struct -> convert(struct.getMap());
      case Map<?, ?> map -> {
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          entries.put(convert(entry.getKey()), convert(entry.getValue()));
        }
        yield entries;
      }
      default -> value.toString();
    };
  }
}
