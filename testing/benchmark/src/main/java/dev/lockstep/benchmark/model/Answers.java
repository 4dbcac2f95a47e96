package dev.lockstep.benchmark.model;

import dev.lockstep.benchmark.data.ResultTable;
import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Compares results by value, whatever Java types a target returns them in. */
public final class Answers {
  /** The relative error of a DOUBLE, whose sum depends on the order of the rows. */
  private static final double DOUBLE_TOLERANCE = 1e-9;

  private Answers() {}

  /** Describes the first difference between the results, if any. */
  public static Optional<String> findDifference(
      List<ResultTable> expected, List<ResultTable> actual) {
    if (expected.size() != actual.size()) {
      return Optional.of("expected %d results, got %d".formatted(expected.size(), actual.size()));
    }
    for (int statement = 0; statement < expected.size(); statement++) {
      List<List<Object>> expectedRows = expected.get(statement).rows();
      List<List<Object>> actualRows = actual.get(statement).rows();
      for (int index = 0; index < Math.max(expectedRows.size(), actualRows.size()); index++) {
        List<Object> expectedRow =
            index < expectedRows.size() ? expectedRows.get(index) : List.of();
        List<Object> actualRow = index < actualRows.size() ? actualRows.get(index) : List.of();
        if (!isSameRow(expectedRow, actualRow)) {
          return Optional.of(
              "statement %d, row %d: expected %s, got %s"
                  .formatted(statement, index, expectedRow, actualRow));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isSameRow(List<Object> expected, List<Object> actual) {
    return expected.size() == actual.size()
        && IntStream.range(0, expected.size())
            .allMatch(index -> isSameValue(expected.get(index), actual.get(index).toString()));
  }

  private static boolean isSameValue(Object expected, String actual) {
    try {
      return switch (expected) {
        case Double number ->
            Math.abs(number - Double.parseDouble(actual))
                <= DOUBLE_TOLERANCE * Math.max(1, Math.abs(number));
        case Number number ->
            new BigDecimal(number.toString()).compareTo(new BigDecimal(actual)) == 0;
        case LocalDateTime time -> time.equals(LocalDateTime.parse(actual));
        default -> expected.toString().equals(actual);
      };
    } catch (NumberFormatException | DateTimeParseException _) {
      return false;
    }
  }
}
