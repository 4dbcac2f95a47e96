package dev.lockstep.postgres.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import dev.lockstep.postgres.type.BinaryCodec;
import dev.lockstep.postgres.type.PostgresType;
import dev.lockstep.postgres.type.TextEncoder;
import dev.lockstep.postgres.wire.MessageWriter;
import dev.lockstep.postgres.wire.PostgresException;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.sql.ResultColumn;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends the RowDescription and the DataRow messages of one result. */
final class RowSender {
  private static final int MAX_COLUMN_COUNT = Short.MAX_VALUE;
  private static final int MAX_NAME_BYTES = 63;

  /** DuckDB's timestamps reach further back than PostgreSQL's. */
  private static final LocalDateTime MIN_TIMESTAMP = LocalDateTime.of(-4713, 11, 24, 0, 0);

  private static final Instant MIN_INSTANT = MIN_TIMESTAMP.toInstant(ZoneOffset.UTC);

  private final MessageWriter writer;
  private final List<ResultColumn> columns;
  private final List<PostgresType> types;
  private final Formats formats;
  private final ZoneId zone;

  RowSender(MessageWriter writer, List<ResultColumn> columns, Formats formats, ZoneId zone) {
    if (columns.size() > MAX_COLUMN_COUNT) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "the result has %d columns; the limit is %d", columns.size(), MAX_COLUMN_COUNT);
    }
    formats.checkValueCount(columns.size());
    this.writer = writer;
    this.columns = columns;
    this.types =
        columns.stream().map(column -> PostgresType.fromEngineName(column.type())).toList();
    this.formats = formats;
    this.zone = zone;
  }

  RowShape getShape() {
    return new RowShape(columns.stream().map(ResultColumn::name).toList(), types);
  }

  void sendDescription() {
    writer.startMessage('T').putShort(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      PostgresType type = types.get(index);
      // The table OID and the column number are 0, as for a computed column.
      writer.putString(truncateName(columns.get(index).name())).putInt(0).putShort(0);
      writer.putInt(type.getOid()).putShort(type.getLength()).putInt(type.modifier());
      writer.putShort(formats.isBinary(index) ? 1 : 0);
    }
    writer.finishMessage();
  }

  /**
   * Sends up to {@code maxRowCount} rows and returns their number.
   *
   * @param expected the names and types with which the client will decode the values
   */
  long sendRows(Rows rows, long maxRowCount, RowShape expected) {
    if (!expected.names().equals(getShape().names())) {
      throw createTypeChangeError();
    }
    return RowPipeline.sendRows(
        () -> checkTypes(rows.reader().get(), expected.types()),
        maxRowCount,
        this::writeRow,
        writer);
  }

  /** A NULL parameter has no type, so a column without values may differ from its description. */
  private @Nullable List<@Nullable Object> checkTypes(
      @Nullable List<@Nullable Object> row, List<PostgresType> expectedTypes) {
    for (int index = 0; row != null && index < types.size(); index++) {
      if (!expectedTypes.get(index).canDescribe(types.get(index)) && row.get(index) != null) {
        throw createTypeChangeError();
      }
    }
    return row;
  }

  private void writeRow(List<@Nullable Object> row, MessageWriter writer) {
    writer.startMessage('D').putShort(row.size());
    for (int index = 0; index < row.size(); index++) {
      Object value = row.get(index);
      if (value == null) {
        writer.putInt(-1);
      } else {
        if ((value instanceof LocalDateTime local && local.isBefore(MIN_TIMESTAMP))
            || (value instanceof Instant instant && instant.isBefore(MIN_INSTANT))) {
          checkInfinite(value);
        }
        PostgresType type = types.get(index);
        byte[] bytes =
            formats.isBinary(index)
                ? BinaryCodec.encode(type, value)
                : TextEncoder.encode(type, value, zone);
        writer.putInt(bytes.length).putBytes(bytes);
      }
    }
    writer.finishMessage();
  }

  private static void checkInfinite(Object timestamp) {
    if (!timestamp.equals(LocalDateTime.MIN) && !timestamp.equals(Instant.MIN)) {
      throw SqlState.DATETIME_FIELD_OVERFLOW.createError("timestamp out of range: %s", timestamp);
    }
  }

  /** Drivers recognize this message and routine, and prepare the statement again. */
  private static PostgresException createTypeChangeError() {
    return new PostgresException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "cached plan must not change result type",
        "RevalidateCachedQuery");
  }

  private static String truncateName(String name) {
    if (Utf8.encodedLength(name) <= MAX_NAME_BYTES) {
      return name;
    }
    CharBuffer characters = CharBuffer.wrap(name);
    UTF_8.newEncoder().encode(characters, ByteBuffer.allocate(MAX_NAME_BYTES), true);
    return name.substring(0, characters.position());
  }
}
