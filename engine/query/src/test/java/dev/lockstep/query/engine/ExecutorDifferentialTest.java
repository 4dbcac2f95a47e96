package dev.lockstep.query.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.duckdb.child.RowReader;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryResult;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.SqlLiterals;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;
import org.junit.jupiter.api.Test;

/**
 * Compares the Java executor with plain DuckDB on generated statements, at every version of a
 * history of upserts, deletes and compactions. For a long run, set the system properties {@code
 * executor.seed} and {@code executor.rounds}.
 */
final class ExecutorDifferentialTest extends EngineTestBase {
  private static final int SHAPES_PER_ROUND = 250;
  private static final int RUNS_PER_SHAPE = Integer.getInteger("executor.runs", 4);
  private static final int MAX_DIFFERENCE_COUNT = 3;
  private static final int VERSION_COUNT = 5;
  private static final Pattern PLACEHOLDER = Pattern.compile("@(\\w+)@");
  private static final List<GeneratedType> TYPES = List.of(GeneratedType.values());

  /** Whether a statement meets such an error depends on which rows its plan evaluates. */
  private static final Pattern ROW_ERROR =
      Pattern.compile("Invalid Input Error: More than one row|Out of Range Error: Overflow");

  private static final String AVOIDED_ERROR = "error in DuckDB only";

  /** Forms that one round of generated statements is unlikely to reach. All are ordered. */
  private static final List<String> FIXED_TEMPLATES =
      """
      SELECT count(*), sum(l.bigint_), sum(s.id) FROM large l JOIN small s USING (id) WHERE s.code_ <> @CODE@
      SELECT l.code_, sum(l.bigint_), count(t.id) FROM large l LEFT JOIN tiny t ON l.code_ = t.id - 1 AND t.id > 0 GROUP BY 1 ORDER BY 1
      SELECT integer_ FROM (FROM large WHERE integer_ > 0 UNION ALL FROM large) ORDER BY 1 DESC NULLS FIRST LIMIT 3
      SELECT id, count(*) OVER (ORDER BY code_ DESC RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING) FROM small ORDER BY 1
      WITH w AS (SELECT code_, count(*) AS n FROM small GROUP BY 1) FROM w a, w b WHERE a.code_ = @CODE@ AND b.code_ <> @CODE@ ORDER BY ALL
      SELECT count(*), sum(a.id) FROM tiny a, unkeyed b, small c WHERE a.code_ = c.code_ AND b.id = c.id AND b.code_ >= @CODE@
      SELECT count(*), min(varchar_), max(double_), min(float_), max(uuid_), min(wide_decimal_) FROM large
      SELECT id, unnest(range(code_, @CODE@)) AS n FROM tiny ORDER BY ALL
      SELECT id, (id, code_) IN (SELECT id, code_ FROM unkeyed), integer_ = ANY ([1, NULL, 3]) FROM small ORDER BY 1
      SELECT id FROM small WHERE (integer_, boolean_) IN (SELECT integer_, boolean_ FROM unkeyed) ORDER BY 1
      FROM generate_series(TIMESTAMPTZ '2024-01-31', TIMESTAMPTZ '2024-04-29', INTERVAL 1 MONTH) UNION ALL FROM range(DATE '2024-01-31', DATE '2024-04-29', INTERVAL 1 MONTH) ORDER BY 1
      SELECT id % 900, median(a), median(b), quantile_cont(a, 0.37), quantile_cont(b, 0.37) FROM (SELECT id, sum(decimal_ - id) * 701 a, sum(id) b FROM large GROUP BY 1) GROUP BY 1 ORDER BY 1
      SELECT id, split_part(varchar_, ' ', code_), timestamptz_ - INTERVAL '0 months 0 days 3600000000 microseconds' FROM small ORDER BY 1
      """
          .lines()
          .toList();

  private record TableSpec(String name, int keyCount, boolean hasPrimaryKey, int weight) {}

  private static final List<TableSpec> TABLES =
      List.of(
          new TableSpec("tiny", 6, true, 2),
          new TableSpec("small", 40, true, 4),
          new TableSpec("unkeyed", 25, false, 3),
          new TableSpec("large", 7_000, true, 1));

  private final Multiset<String> outcomes = TreeMultiset.create();
  private final List<String> differences = new ArrayList<>();
  private Connection plain;
  private Random random;

  @Test
  void returnsTheRowsOfPlainDuckDb() throws SQLException {
    engine = openEngine(config -> config);
    long firstSeed = Long.getLong("executor.seed", 1);
    for (long seed = firstSeed;
        seed < firstSeed + Integer.getInteger("executor.rounds", 1) && differences.isEmpty();
        seed++) {
      try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
        plain = connection;
        random = new Random(seed);
        executePlain(
            "SET threads = 1; SET TimeZone = 'UTC'; SET disabled_optimizers = 'statistics_propagation,compressed_materialization'");
        runRound("seed_" + seed);
      }
    }
    System.out.println("Outcomes: " + outcomes);
    assertThat(differences.stream().sorted(Comparator.comparingInt(String::length))).isEmpty();
    assertThat(outcomes.count("java")).isGreaterThan(outcomes.size() * 3 / 4);
    assertThat(outcomes.count(AVOIDED_ERROR)).isLessThan(outcomes.size() / 100);
  }

  private void runRound(String dataset) throws SQLException {
    List<StatementGenerator.Source> sources = createTables(dataset);
    List<QueryContext> versions = new ArrayList<>();
    for (int version = 0; version < VERSION_COUNT; version++) {
      executePlain("CREATE SCHEMA v" + version);
      for (TableSpec table : TABLES) {
        changeTable(dataset + "." + table.name, table);
        executePlain("CREATE TABLE v%d.%2$s AS FROM main.%2$s".formatted(version, table.name));
      }
      versions.add(createContext().withDefaultDataset(dataset));
    }
    for (int shape = 0; shape < SHAPES_PER_ROUND; shape++) {
      boolean isFixed = shape < FIXED_TEMPLATES.size();
      boolean isOrdered = isFixed || random.nextInt(3) == 0;
      String template =
          isFixed
              ? FIXED_TEMPLATES.get(shape)
              : new StatementGenerator(random, sources).generateStatement(isOrdered);
      long formSeed = random.nextLong();
      for (int run = 0;
          run < (template.contains("@") ? RUNS_PER_SHAPE : Math.min(RUNS_PER_SHAPE, VERSION_COUNT));
          run++) {
        int version = (shape + run) % VERSION_COUNT;
        executePlain("SET schema = 'v%d'".formatted(version));
        int differenceCount = differences.size();
        compareStatement(template, new Random(formSeed), isOrdered, versions.get(version));
        if (differences.size() >= MAX_DIFFERENCE_COUNT) {
          return;
        }
        if (differences.size() > differenceCount) {
          break;
        }
      }
    }
  }

  private List<StatementGenerator.Source> createTables(String dataset) throws SQLException {
    List<StatementGenerator.Term> columns =
        new ArrayList<>(List.of(new StatementGenerator.Term("id", GeneratedType.INTEGER)));
    TYPES.forEach(
        type ->
            columns.add(new StatementGenerator.Term(Ascii.toLowerCase(type.name()) + "_", type)));
    String definitions =
        columns.stream()
            .map(column -> column.sql() + " " + column.type().sql)
            .collect(joining(", "));
    List<StatementGenerator.Source> sources = new ArrayList<>();
    for (TableSpec table : TABLES) {
      warehouse.createTable(
          dataset + "." + table.name,
          definitions,
          table.hasPrimaryKey ? new String[] {"id"} : new String[0]);
      executePlain("CREATE TABLE %s (%s)".formatted(table.name, definitions));
      // Statements that use few columns often filter, join and group by the same one.
      for (int i = 0; i < 3 * table.weight; i++) {
        sources.add(
            new StatementGenerator.Source(
                table.name,
                columns.stream()
                    .filter(
                        column ->
                            column.sql().equals(sources.size() % 2 == 0 ? "integer_" : "code_")
                                || random.nextInt(4) == 0)
                    .toList(),
                table.keyCount));
      }
    }
    sources.add(
        new StatementGenerator.Source(
            "range(5, -3, -2)",
            List.of(new StatementGenerator.Term("range", GeneratedType.BIGINT)),
            4));
    sources.add(
        new StatementGenerator.Source(
            "(FROM (VALUES (1, 'a'), (NULL, 'BB'), (2, NULL)) v(n, s))",
            List.of(
                new StatementGenerator.Term("n", GeneratedType.INTEGER),
                new StatementGenerator.Term("s", GeneratedType.VARCHAR)),
            3));
    return sources;
  }

  private void changeTable(String name, TableSpec table) throws SQLException {
    List<Object[]> rows = new ArrayList<>();
    int nullPercent = random.nextInt(3) * 12;
    for (int id = 0; id < table.keyCount; id++) {
      if (id == 0 || random.nextInt(3) == 0) {
        rows.add(
            Stream.concat(
                    Stream.of(id),
                    TYPES.stream()
                        .map(
                            type ->
                                type != GeneratedType.CODE && random.nextInt(100) < nullPercent
                                    ? null
                                    : type.chooseValue(random)))
                .toArray());
      }
    }
    warehouse.write(name, warehouse.stageRows(name, rows));
    if (table.hasPrimaryKey) {
      executePlain(
          "DELETE FROM %s WHERE id IN %s"
              .formatted(table.name, Lists.transform(rows, row -> row[0])));
    }
    insertPlainRows(table.name, rows);
    String predicate = "smallint_ = " + GeneratedType.SMALLINT.chooseValue(random);
    if (table.hasPrimaryKey && random.nextBoolean()) {
      int id = random.nextInt(table.keyCount);
      predicate = "id = " + id;
      warehouse.write(
          name, warehouse.stageEqualityDelete(name, List.<Object[]>of(new Object[] {id})));
    } else {
      delete(name, predicate);
    }
    executePlain("DELETE FROM " + table.name + " WHERE " + predicate);
    if (random.nextInt(5) == 0) {
      warehouse.compact(engine, name);
    }
  }

  /** Appends text and casts it, which is much faster than parsing literals. */
  private void insertPlainRows(String table, List<Object[]> rows) throws SQLException {
    executePlain(
        "CREATE OR REPLACE TABLE staged AS SELECT COLUMNS(*)::VARCHAR FROM " + table + " LIMIT 0");
    try (var appender = plain.unwrap(DuckDBConnection.class).createAppender("staged")) {
      for (Object[] row : rows) {
        appender.beginRow();
        for (Object value : row) {
          appender.append(
              value instanceof byte[] bytes
                  ? HexFormat.of().withPrefix("\\x").formatHex(bytes)
                  : Objects.toString(value, null));
        }
        appender.endRow();
      }
    }
    executePlain("INSERT INTO " + table + " FROM staged");
  }

  /** {@code forms} chooses how each value is written, and so whether the cached plan is reused. */
  private void compareStatement(
      String template, Random forms, boolean isOrdered, QueryContext context) throws SQLException {
    List<Object> parameters = new ArrayList<>();
    String sql =
        PLACEHOLDER
            .matcher(template)
            .replaceAll(
                match -> {
                  GeneratedType type = GeneratedType.valueOf(match.group(1));
                  if (type != GeneratedType.BLOB && forms.nextInt(4) > 0) {
                    return Matcher.quoteReplacement(type.chooseLiteral(random, forms.nextInt(3)));
                  }
                  parameters.add(random.nextInt(20) == 0 ? null : type.chooseValue(random));
                  return "\\$" + parameters.size();
                });
    String inlined =
        Pattern.compile("\\$(\\d+)")
            .matcher(sql)
            .replaceAll(
                match -> SqlLiterals.render(parameters.get(Integer.parseInt(match.group(1)) - 1)));
    List<String> actual;
    try (QueryResult result = engine.execute(context, sql, parameters)) {
      String reason = result.getStats().fallbackReason();
      assertThat(reason).as(inlined).isNotIn("internal error", "column reference");
      outcomes.add(reason == null ? "java" : "fallback: " + reason);
      if (reason != null) {
        return;
      }
      actual = formatResult(result.getColumns(), result.readAllRows(), isOrdered);
    } catch (LockstepException e) {
      // Only DuckDB reports errors in SQL.
      outcomes.add("error: " + Ascii.truncate(e.getMessage().replaceAll("[0-9]+", ""), 50, ""));
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        assertThat(queryPlain(inlined, isOrdered).getFirst())
            .as("%s in %s", e, inlined)
            .contains(" Error: ");
      }
      return;
    } catch (RuntimeException e) {
      throw new AssertionError(context.defaultDataset() + ": " + inlined, e);
    }
    List<String> expected = queryPlain(inlined, isOrdered);
    if (ROW_ERROR.matcher(expected.getFirst()).lookingAt()) {
      outcomes.add(AVOIDED_ERROR);
    } else if (!actual.equals(expected)) {
      // The executor starts from the unoptimized plan, so it lacks the defects of DuckDB's
      // optimizer.
      executePlain("PRAGMA disable_optimizer");
      boolean isOptimizerDefect = actual.equals(queryPlain(inlined, isOrdered));
      executePlain("PRAGMA enable_optimizer");
      int index = Arrays.mismatch(actual.toArray(), expected.toArray());
      String difference =
          "%s: %s%n  row %d of %d: %s%n  expected, of %d: %s"
              .formatted(
                  context.defaultDataset(),
                  inlined,
                  index,
                  actual.size() - 1,
                  Iterables.get(actual, index, ""),
                  expected.size() - 1,
                  Iterables.get(expected, index, ""));
      if (isOptimizerDefect) {
        outcomes.add("DuckDB differs from its own unoptimized result");
        System.out.println("Optimizer defect in " + difference);
      } else {
        differences.add(difference);
      }
    }
  }

  private List<String> queryPlain(String sql, boolean isOrdered) {
    try {
      RowBatch batch = new RowReader(plain, sql, Long.MAX_VALUE).readAllRows();
      return formatResult(batch.columns(), batch.rows(), isOrdered);
    } catch (SQLException e) {
      return List.of(Ascii.truncate(e.getMessage(), 200, ""));
    }
  }

  /** Returns the columns, and then one line per row. */
  private static List<String> formatResult(
      List<ResultColumn> columns, List<List<Object>> rows, boolean isOrdered) {
    boolean isInexact = columns.getLast().name().equals("inexact");
    Stream<String> lines =
        rows.stream()
            .map(
                row ->
                    row.stream()
                        .map(value -> formatValue(value, isInexact))
                        .collect(joining(", ")));
    return Stream.concat(Stream.of(columns.toString()), isOrdered ? lines : lines.sorted())
        .toList();
  }

  /** Either of 0.0 and -0.0 can represent their group. */
  private static String formatValue(Object value, boolean isInexact) {
    return switch (value) {
      case null -> "NULL";
      case Double number ->
          isInexact ? "%.6g".formatted(number * Math.PI + 0.0) : Double.toString(number + 0.0);
      case Float number -> (number + 0.0f) + "f";
      case byte[] bytes -> "0x" + HexFormat.of().formatHex(bytes);
      default -> value.getClass().getSimpleName() + " " + value;
    };
  }

  private void executePlain(String sql) throws SQLException {
    try (var statement = plain.createStatement()) {
      statement.execute(sql);
    }
  }
}
