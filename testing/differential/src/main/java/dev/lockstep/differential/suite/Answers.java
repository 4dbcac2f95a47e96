package dev.lockstep.differential.suite;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.math.BigDecimal;
import java.sql.Timestamp;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares a result of the HTTP API with DuckDB's rows. */
final class Answers {
  private static final double RELATIVE_TOLERANCE = 1e-9;

  private Answers() {}

  /**
   * Describes the first difference. Rows may be in another order only if they agree in the leading
   * {@code sortKeys} that are output columns.
   */
  static Optional<String> findDifference(
      List<List<@Nullable Object>> expectedRows, JsonNode result, List<JsonNode> sortKeys) {
    List<String> types = result.required("columns").findValuesAsText("type");
    List<List<String>> expected = new ArrayList<>();
    expectedRows.forEach(row -> expected.add(row.stream().map(Answers::formatValue).toList()));
    List<List<String>> actual = new ArrayList<>();
    for (JsonNode row : result.required("rows")) {
      actual.add(Streams.zip(row.valueStream(), types.stream(), Answers::formatJson).toList());
    }
    if (expected.size() != actual.size()) {
      return Optional.of("row_count=" + actual.size() + ", expected " + expected.size());
    }
    List<Integer> allColumns = IntStream.range(0, types.size()).boxed().toList();
    if (compareColumns(expected, actual, allColumns, types).isEmpty()) {
      return Optional.empty();
    }
    List<Integer> sortColumns =
        resolveColumns(sortKeys, result.required("columns").findValuesAsText("name"));
    Optional<String> orderDifference = compareColumns(expected, actual, sortColumns, types);
    // Inexact values must not decide the order.
    Comparator<List<String>> order = (_, _) -> 0;
    for (int column :
        allColumns.stream()
            .sorted(Comparator.comparing(index -> types.get(index).equals("DOUBLE")))
            .toList()) {
      order = order.thenComparing(row -> row.get(column));
    }
    expected.sort(order);
    actual.sort(order);
    return orderDifference.or(() -> compareColumns(expected, actual, allColumns, types));
  }

  private static List<Integer> resolveColumns(List<JsonNode> sortKeys, List<String> names) {
    return sortKeys.stream()
        .map(
            key -> {
              JsonNode path = key.path("column_names");
              String name = path.path(path.size() - 1).asText();
              return Collections.frequency(names, name) == 1
                  ? names.indexOf(name)
                  : key.at("/literal/text").asInt() - 1;
            })
        .takeWhile(index -> index >= 0)
        .toList();
  }

  private static Optional<String> compareColumns(
      List<List<String>> expected,
      List<List<String>> actual,
      List<Integer> columns,
      List<String> types) {
    for (int index = 0; index < expected.size(); index++) {
      List<String> expectedRow = expected.get(index);
      List<String> actualRow = actual.get(index);
      if (expectedRow.size() != actualRow.size()
          || !columns.stream()
              .allMatch(
                  column ->
                      isEqual(expectedRow.get(column), actualRow.get(column), types.get(column)))) {
        return Optional.of("row=" + actualRow + ", expected " + expectedRow);
      }
    }
    return Optional.empty();
  }

  private static boolean isEqual(String expected, String actual, String type) {
    if (expected.equals(actual)
        || !type.equals("DOUBLE")
        || expected.isEmpty()
        || actual.isEmpty()) {
      return expected.equals(actual);
    }
    return Math.abs(Double.parseDouble(actual) / Double.parseDouble(expected) - 1)
        <= RELATIVE_TOLERANCE;
  }

  /** Only NULL has the empty text. */
  private static String formatValue(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case String text -> "'" + text + "'";
      case Double number -> Double.toString(number + 0.0);
      case BigDecimal number -> number.toPlainString();
      case Timestamp time -> time.toLocalDateTime().toString();
      default -> value.toString();
    };
  }

  private static String formatJson(JsonNode value, String type) {
    if (value.isNull()) {
      return "";
    }
    return switch (type) {
      case "VARCHAR" -> formatValue(value.asText());
      case "DOUBLE" -> formatValue(Double.valueOf(value.asText()));
      case "TIMESTAMP" -> LocalDateTime.parse(value.asText()).toString();
      default -> value.asText();
    };
  }
}
