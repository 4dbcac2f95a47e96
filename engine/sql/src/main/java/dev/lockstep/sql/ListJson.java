package dev.lockstep.sql;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.ListReader;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.HexFormat;

/** Passes encoded lists to DuckDB as JSON, since the driver cannot write list vectors. */
public final class ListJson {
  private ListJson() {}

  /**
   * Returns the list of {@code type} for {@code json}, an expression for a result of {@link
   * #formatList}.
   */
  public static String renderParsing(String json, ColumnType type) {
    ColumnType scalar = type.unwrapLists();
    int depth = type.getListDepth();
    String structure =
        "[".repeat(depth)
            + '"'
            + (scalar.kind() == TypeKind.JSON ? "VARCHAR" : scalar)
            + '"'
            + "]".repeat(depth);
    return SqlLiterals.cast("from_json_strict(" + json + ", '" + structure + "')", type);
  }

  public static String formatList(ByteString list, ColumnType type) {
    StringBuilder json = new StringBuilder(2 * list.size());
    appendList(new ListReader(list), type.getElementType(), json);
    return json.toString();
  }

  private static void appendList(ListReader list, ColumnType elementType, StringBuilder json) {
    json.append('[');
    for (String separator = ""; list.hasElement(); list.skipElement(), separator = ",") {
      json.append(separator);
      if (list.isNull()) {
        json.append("null");
      } else if (elementType.isNested()) {
        appendList(list.openList(), elementType.getElementType(), json);
      } else {
        appendScalar(requireNonNull(list.getValue(elementType.kind())), elementType, json);
      }
    }
    json.append(']');
  }

  private static void appendScalar(Object value, ColumnType type, StringBuilder json) {
    switch (value) {
      case Double number when Double.isFinite(number) -> json.append((double) number);
      case Number unscaled when type.kind() == TypeKind.DECIMAL ->
          appendString(
              new BigDecimal(new BigInteger(unscaled.toString()), type.scale()).toPlainString(),
              json);
      case Long days when type.kind() == TypeKind.DATE ->
          appendString(
              Math.abs(days) == Integer.MAX_VALUE
                  ? formatInfinity(days)
                  : SqlLiterals.formatDate(LocalDate.ofEpochDay(days)),
              json);
      case Long micros
          when type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ ->
          appendString(
              Math.abs(micros) == Long.MAX_VALUE
                  ? formatInfinity(micros)
                  : SqlLiterals.formatTimestamp(Timestamps.toLocalDateTime(micros)) + "Z",
              json);
      case Long integer -> json.append((long) integer);
      case ByteString blob ->
          appendString(HexFormat.of().withPrefix("\\x").formatHex(blob.toByteArray()), json);
      default -> appendString(value.toString(), json);
    }
  }

  private static String formatInfinity(long value) {
    return value < 0 ? "-infinity" : "infinity";
  }

  private static void appendString(String text, StringBuilder json) {
    json.append('"');
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character == '"' || character == '\\') {
        json.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        json.append(character);
      }
    }
    json.append('"');
  }
}
