package dev.lockstep.executor.expression;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Timestamps;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.sql.SQLException;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Compares generated expressions with DuckDB. {@code -Dseed} and {@code -Dcount} lengthen it. */
final class ExpressionDifferentialTest {
  private static final int ROW_COUNT = 200;
  private static final int EXPRESSION_COUNT = Integer.getInteger("count", 2_500);

  /** Transitions of the generated time zones, and ends of months. */
  private static final List<String> BOUNDARIES =
      List.of(
          "2026-03-29T01:00:00Z",
          "2026-11-01T06:00:00Z",
          "2026-10-03T15:30:00Z",
          "2027-01-01T00:00:00Z",
          "2024-03-31T00:00:00Z");

  @AutoClose private ReferenceDatabase database;
  private final ExpressionGenerator generator = new ExpressionGenerator(Long.getLong("seed", 1));
  private final List<Column> columns = new ArrayList<>();
  private final List<Vector> vectors = new ArrayList<>();
  private final Set<String> untestedNames = new HashSet<>(Functions.listNames());

  @BeforeEach
  void createTable() throws SQLException {
    database = new ReferenceDatabase();
    List<ExpressionGenerator.Domain> domains =
        ExpressionGenerator.DOMAINS.stream().flatMap(domain -> Stream.of(domain, domain)).toList();
    for (var domain : domains) {
      ValueType type = domain.type();
      columns.add(
          new Column(
              columns.size() + 1,
              domain.prefix() + columns.size() % 2,
              new ColumnType(TypeKind.valueOf(type.kind().name()), type.precision(), type.scale()),
              true));
    }
    database.execute(
        columns.stream()
            .map(column -> column.name() + " " + column.type())
            .collect(Collectors.joining(", ", "CREATE TABLE e (", ")")));
    for (int i = 0; i < ROW_COUNT; i++) {
      database.execute(
          domains.stream()
              .map(generator::generateValue)
              .collect(Collectors.joining(", ", "INSERT INTO e VALUES (", ")")));
    }
    for (Column column : columns) {
      ValueType type = ValueType.of(column.type());
      vectors.add(new Vector(type.getLayout()));
      database.queryValues(column.name(), type, "FROM e").forEach(vectors.getLast()::appendValue);
    }
  }

  @Test
  void returnsTheValueOfDuckDbOrFallsBack() throws Exception {
    List<String> differences = new ArrayList<>();
    int comparedCount = 0;
    untestedNames.remove("error"); // It returns no value.
    // Plain DuckDB lacks the functions of the PostgreSQL dialect, which bin/test-postgresql
    // compares.
    untestedNames.removeIf(name -> name.matches("lockstep_.*|(from|to)_numeric"));
    for (int i = 0; i < EXPRESSION_COUNT * (untestedNames.isEmpty() ? 1 : 4); i++) {
      comparedCount +=
          compareExpression(
                  generator.generateExpression("any"), UnaryOperator.identity(), differences)
              ? 1
              : 0;
    }

    System.out.printf("compared=%d of %d%n", comparedCount, EXPRESSION_COUNT);
    differences.sort(Comparator.comparingInt(String::length));
    assertThat(String.join("\n", differences)).isEmpty();
    assertThat(comparedCount).isGreaterThan(EXPRESSION_COUNT * 2 / 3);
    assertThat(untestedNames).as("functions that were never compared").isEmpty();
  }

  /** Only a large batch of recent times and encoded strings is evaluated per distinct input. */
  @Test
  void memoizesWithoutChangingValues() throws Exception {
    Random random = new Random(1);
    int[] allRows = IntStream.range(0, ROW_COUNT).toArray();
    List<Vector> encoded = new ArrayList<>();
    for (Column column : columns) {
      Vector values = vectors.get(encoded.size());
      for (int row = 0; ValueType.of(column.type()).isTimestamp() && row < ROW_COUNT; row++) {
        Instant boundary = Instant.parse(BOUNDARIES.get(row % BOUNDARIES.size()));
        long distanceMicros = 1L << random.nextInt(17, 37);
        values.getLongs()[row] =
            Timestamps.toMicros(boundary) + random.nextLong(-distanceMicros, distanceMicros);
      }
      encoded.add(new Vector(values.getLayout()));
      encoded.getLast().setCodes(values, allRows, ROW_COUNT);
    }
    int memoizedCount = 0;
    for (int i = 0; i < EXPRESSION_COUNT / 2; i++) {
      String sql = generator.generateExpression(i % 2 == 0 ? "any" : "bucket");
      Expression expression =
          database
              .bindExpression(sql, "e")
              .flatMap(json -> tryInJava(() -> ExpressionReader.read(json)))
              .orElse(null);
      if (expression instanceof Call) {
        Evaluator rowEvaluator = Evaluator.create(expression);
        Optional<List<Object>> expected =
            tryInJava(
                () ->
                    IntStream.of(allRows)
                        .mapToObj(row -> rowEvaluator.evaluate(selectRows(row)).getValue(0))
                        .toList());
        if (expected.isPresent()) {
          Vector actual = Evaluator.create(expression).evaluate(new Batch(encoded, ROW_COUNT));
          assertThat(IntStream.of(allRows).mapToObj(actual::getValue).toList())
              .as(sql)
              .isEqualTo(expected.get());
          memoizedCount += actual.getDictionary() == null ? 0 : 1;
        }
      }
    }
    assertThat(memoizedCount).isGreaterThan(EXPRESSION_COUNT / 8);
  }

  @Test
  void findsPlantedBugs() throws Exception {
    Map<String, String> wrongNames =
        Map.of(
            "i0 < i1",
            "<=",
            "floor(d0)",
            "trunc",
            "s0 IS DISTINCT FROM s1",
            "!=",
            "dayofweek(t0)",
            "isodow");
    List<String> differences = new ArrayList<>();
    for (var bug : wrongNames.entrySet()) {
      compareExpression(
          bug.getKey(),
          call -> new Call(bug.getValue(), ((Call) call).arguments(), call.type()),
          differences);
    }

    assertThat(differences).hasSameSizeAs(wrongNames.keySet());
  }

  @Test
  void typesLiteralsAsDuckDbDoes() throws Exception {
    for (String sql :
        List.of(
            "0",
            "007",
            "0.50",
            "00.5",
            "2147483647",
            "2147483648",
            "-2147483648",
            "9223372036854775808",
            "12345678901234567890.5")) {
      assertThat(Literals.parse(sql))
          .as(sql)
          .isEqualTo(ExpressionReader.read(database.bindExpression(sql, "e").orElseThrow()));
    }
  }

  /** Returns whether the executor evaluated {@code sql} on any row. */
  private boolean compareExpression(
      String sql, UnaryOperator<Expression> mutation, List<String> differences) throws Exception {
    Optional<JsonNode> bound = database.bindExpression(sql, "e");
    Expression expression =
        bound
            .flatMap(json -> tryInJava(() -> mutation.apply(ExpressionReader.read(json))))
            .orElse(null);
    Evaluator evaluator =
        expression == null ? null : tryInJava(() -> Evaluator.create(expression)).orElse(null);
    if (evaluator == null) {
      return false;
    }
    int[] rows =
        IntStream.range(0, ROW_COUNT)
            .filter(row -> tryInJava(() -> evaluator.evaluate(selectRows(row))).isPresent())
            .toArray();
    if (rows.length == 0) {
      return false;
    }
    Vector actual = evaluator.evaluate(selectRows(rows));
    String mask =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row -> Arrays.binarySearch(rows, row) < 0 ? "0" : "1")
            .collect(Collectors.joining());
    List<Object> expected;
    try {
      expected =
          database.queryValues(
              sql,
              expression.type(),
              "FROM (FROM e WHERE '%s'[rowid + 1] = '1' OFFSET 0)".formatted(mask));
    } catch (SQLException e) {
      // Whether a needless operand fails depends on the order of evaluation, also within DuckDB.
      if (!skipsOperands(expression)) {
        differences.add(sql + " => " + e.getMessage().lines().findFirst().orElseThrow());
      }
      return false;
    }
    ScanFilters.Split split =
        expression.type().equals(ValueType.BOOLEAN)
            ? ScanFilters.split(List.of(expression), columns)
            : null;
    for (int i = 0; i < rows.length; i++) {
      int row = rows[i];
      Object value =
          actual.getValue(i) instanceof Interval interval ? interval.format() : actual.getValue(i);
      boolean isTrue = Long.valueOf(1).equals(value);
      boolean isFilterWrong =
          split != null
              && (isTrue || split.residual().isEmpty())
              && matchesRow(split.filter(), row) != isTrue;
      if (isFilterWrong || !Objects.equals(value, expected.get(i))) {
        differences.add(
            "%s on %s: expected=%s actual=%s%s"
                .formatted(
                    sql,
                    expression.listColumns().stream()
                        .mapToObj(index -> vectors.get(index).getValue(row))
                        .toList(),
                    expected.get(i),
                    value,
                    isFilterWrong ? " wrong filter" : ""));
        break;
      }
    }
    markAsTested(expression);
    return true;
  }

  private void markAsTested(Expression expression) {
    if (expression instanceof Call call) {
      untestedNames.remove(call.name());
      call.arguments().forEach(this::markAsTested);
    }
  }

  private static boolean skipsOperands(Expression expression) {
    return expression instanceof Call call
        && (Conditionals.isConditional(call.name())
            || call.arguments().stream().anyMatch(ExpressionDifferentialTest::skipsOperands));
  }

  private boolean matchesRow(Filter filter, int row) {
    return switch (filter) {
      case Filter.And(var operands) ->
          operands.stream().allMatch(operand -> matchesRow(operand, row));
      case Filter.Or(var operands) ->
          operands.stream().anyMatch(operand -> matchesRow(operand, row));
      case Filter.IsNull(int id) -> vectors.get(id - 1).isNull(row);
      case Filter.Range range ->
          Optional.ofNullable(vectors.get(range.columnId() - 1).getValue(row))
              .map(ScanFilters::toValue)
              .filter(
                  value ->
                      isOrdered(range.lower(), value, range.lowerInclusive())
                          && isOrdered(value, range.upper(), range.upperInclusive()))
              .isPresent();
    };
  }

  private static boolean isOrdered(Value lower, Value upper, boolean isInclusive) {
    return lower == null || upper == null || lower.compareTo(upper) < (isInclusive ? 1 : 0);
  }

  private Batch selectRows(int... rows) {
    List<Vector> selected = new ArrayList<>();
    for (Vector vector : vectors) {
      selected.add(new Vector(vector.getLayout()));
      selected.getLast().appendSelected(vector, rows, rows.length);
    }
    return new Batch(selected, rows.length);
  }

  private static <T> Optional<T> tryInJava(Supplier<T> action) {
    try {
      return Optional.of(action.get());
    } catch (ArithmeticException | DateTimeException | UnsupportedPlanException _) {
      return Optional.empty();
    }
  }
}
