package dev.lockstep.benchmark.workload.dashboards;

import dev.lockstep.benchmark.data.ResultTable;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An expected result, with the operators that follow aggregation. Columns count from zero. */
record Rows(List<List<Object>> values) {
  /** A window function over one numeric column of a partition. */
  @FunctionalInterface
  interface WindowFunction {
    WindowFunction RUNNING_SUM = (partition, index) -> sumDecimals(partition.subList(0, index + 1));
    WindowFunction SHARE =
        (partition, index) ->
            partition.get(index).doubleValue() / sumDecimals(partition).doubleValue();
    WindowFunction DESCENDING_RANK =
        (partition, index) ->
            1
                + partition.stream()
                    .filter(value -> value.compareTo(partition.get(index)) > 0)
                    .count();

    Object computeValue(List<BigDecimal> partition, int index);
  }

  static Rows of(Stream<List<Object>> rows) {
    return new Rows(rows.toList());
  }

  static BigDecimal toDecimal(Object number) {
    return switch (number) {
      case BigDecimal decimal -> decimal;
      case Double real -> BigDecimal.valueOf(real);
      default -> BigDecimal.valueOf(((Number) number).longValue());
    };
  }

  static BigDecimal sumDecimals(List<BigDecimal> decimals) {
    return decimals.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
  }

  /** Orders values of one type, with NULL last. */
  @SuppressWarnings("unchecked")
  static int compareValues(Object left, Object right) {
    boolean isLeftNull = left.equals(ResultTable.NULL);
    boolean isRightNull = right.equals(ResultTable.NULL);
    return isLeftNull || isRightNull
        ? Boolean.compare(isLeftNull, isRightNull)
        : ((Comparable<Object>) left).compareTo(right);
  }

  /** Sorts with NULL first. Equal rows keep their order. */
  Rows sortDescending(int column) {
    return of(
        values.stream()
            .sorted((left, right) -> -compareValues(left.get(column), right.get(column))));
  }

  Rows limit(int rowCount) {
    return of(values.stream().limit(rowCount));
  }

  Rows skip(int rowCount) {
    return of(values.stream().skip(rowCount));
  }

  /** Keeps the rows whose {@code column} is a number that satisfies {@code predicate}. */
  Rows filter(int column, DoublePredicate predicate) {
    return of(
        values.stream()
            .filter(
                row ->
                    row.get(column) instanceof Number number
                        && predicate.test(number.doubleValue())));
  }

  Rows selectColumns(int... columns) {
    return of(values.stream().map(row -> IntStream.of(columns).mapToObj(row::get).toList()));
  }

  Rows appendRows(Rows other) {
    return of(Stream.concat(values.stream(), other.values.stream()));
  }

  /** Appends a function of {@code column}, partitioned by the first {@code keyCount} columns. */
  Rows appendWindow(int keyCount, int column, WindowFunction function) {
    Map<List<Object>, List<List<Object>>> partitions = new LinkedHashMap<>();
    values.forEach(
        row ->
            partitions.computeIfAbsent(row.subList(0, keyCount), _ -> new ArrayList<>()).add(row));
    List<List<Object>> result = new ArrayList<>();
    for (List<List<Object>> rows : partitions.values()) {
      List<BigDecimal> arguments = rows.stream().map(row -> toDecimal(row.get(column))).toList();
      for (int index = 0; index < rows.size(); index++) {
        result.add(
            Stream.concat(
                    rows.get(index).stream(), Stream.of(function.computeValue(arguments, index)))
                .toList());
      }
    }
    return new Rows(result);
  }
}
