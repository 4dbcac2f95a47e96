package dev.lockstep.query.engine;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Doubles;
import dev.lockstep.common.LockstepException;
import dev.lockstep.differential.engine.ReferencePlan;
import dev.lockstep.duckdb.RowBatch;
import dev.lockstep.duckdb.child.Jdbc;
import dev.lockstep.duckdb.child.RowReader;
import dev.lockstep.sql.ResultColumn;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;

/**
 * Plain DuckDB without its optimizer, and the fingerprints of all results that it has returned. A
 * file keeps them between runs, so a later run of the same seed needs DuckDB only where a result
 * has changed.
 */
final class ReferenceResults implements AutoCloseable {
  private static final double RELATIVE_TOLERANCE = 1e-12;

  private final Connection connection =
      DriverManager.getConnection("jdbc:duckdb:;threads=1;disable_database_invalidation=true");
  private final Set<Long> fingerprints = new HashSet<>();
  private final Map<String, Connection> sessionsBySetup = new HashMap<>();
  private final Path file;

  ReferenceResults(Path file) throws SQLException, IOException {
    this.file = file;
    if (Files.exists(file)) {
      Files.readAllLines(file).forEach(line -> fingerprints.add(Long.valueOf(line)));
    }
    // The binder applies the deliminator even without the optimizer.
    execute(
        "SET GLOBAL TimeZone = 'UTC'; SET disabled_optimizers = 'deliminator'; PRAGMA disable_optimizer");
  }

  void execute(String sql) throws SQLException {
    Jdbc.execute(connection, sql);
  }

  RowBatch queryRows(String sql) throws SQLException {
    return new RowReader(connection, sql, Long.MAX_VALUE).readAllRows();
  }

  /** Returns whether DuckDB has returned {@code result} for {@code sql} at {@code version}. */
  boolean hasReturned(int version, String sql, List<String> result) {
    return fingerprints.contains(computeFingerprint(version, sql, result));
  }

  /** Returns the result in the form of {@link #formatResult}, or else the error message. */
  List<String> computeResult(int version, String sql, boolean isOrdered) {
    try {
      RowBatch batch = new RowReader(getSession(version), sql, Long.MAX_VALUE).readAllRows();
      List<String> result = formatResult(batch.columns(), batch.rows(), isOrdered);
      fingerprints.add(computeFingerprint(version, sql, result));
      return result;
    } catch (SQLException | LockstepException e) {
      return List.of(Ascii.truncate(e.getMessage(), 200, ""));
    }
  }

  boolean ordersJson(int version, String sql) {
    try {
      return ReferencePlan.readPlan(getSession(version), sql).ordersJson();
    } catch (SQLException e) {
      throw new AssertionError("cannot plan sql=" + sql, e);
    }
  }

  private Connection getSession(int version) throws SQLException {
    String setup = "SET schema = 'v" + version + "'; PRAGMA disable_optimizer";
    if (!sessionsBySetup.containsKey(setup)) {
      sessionsBySetup.put(setup, connection.unwrap(DuckDBConnection.class).duplicate());
      Jdbc.execute(sessionsBySetup.get(setup), setup);
    }
    return sessionsBySetup.get(setup);
  }

  private static long computeFingerprint(int version, String sql, List<String> result) {
    return Hashing.farmHashFingerprint64()
        .hashString(version + sql + String.join("\n", result), StandardCharsets.UTF_8)
        .asLong();
  }

  /** Appends text and casts it, which is much faster than parsing literals. */
  void insertRows(String table, List<Object[]> rows) throws SQLException {
    execute(
        "CREATE OR REPLACE TABLE staged AS SELECT COLUMNS(*)::VARCHAR FROM " + table + " LIMIT 0");
    try (var appender = connection.unwrap(DuckDBConnection.class).createAppender("staged")) {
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
    execute("INSERT INTO " + table + " FROM staged");
  }

  /** Returns the columns, and then one line per row. */
  static List<String> formatResult(
      List<ResultColumn> columns, List<List<Object>> rows, boolean isOrdered) {
    Stream<String> lines =
        rows.stream()
            .map(row -> row.stream().map(ReferenceResults::formatValue).collect(joining(", ")));
    return Stream.concat(Stream.of(columns.toString()), isOrdered ? lines : lines.sorted())
        .toList();
  }

  /** Compares two formatted results. A last column named {@code inexact} has a tolerance. */
  static boolean isEquivalent(List<String> actual, List<String> expected) {
    return actual.equals(expected)
        || (expected.getFirst().contains("name=inexact")
            && actual.size() == expected.size()
            && Streams.zip(actual.stream(), expected.stream(), ReferenceResults::isClose)
                .allMatch(Boolean::booleanValue));
  }

  private static boolean isClose(String actualLine, String expectedLine) {
    int start = expectedLine.lastIndexOf(' ') + 1;
    if (!actualLine.regionMatches(0, expectedLine, 0, start)) {
      return false;
    }
    Double actual = Doubles.tryParse(actualLine.substring(start));
    Double expected = Doubles.tryParse(expectedLine.substring(start));
    return actualLine.equals(expectedLine)
        || (actual != null
            && expected != null
            && Math.abs(actual / expected - 1) <= RELATIVE_TOLERANCE);
  }

  /** Either of 0.0 and -0.0 can represent their group. */
  private static String formatValue(Object value) {
    return switch (value) {
      case null -> "NULL";
      case Double number -> Double.toString(number + 0.0);
      case Float number -> (number + 0.0f) + "f";
      case byte[] bytes -> "0x" + HexFormat.of().formatHex(bytes);
      default -> value.getClass().getSimpleName() + " " + value;
    };
  }

  @Override
  public void close() throws SQLException, IOException {
    for (Connection session : sessionsBySetup.values()) {
      session.close();
    }
    connection.close();
    Files.write(file, Iterables.transform(fingerprints, String::valueOf));
  }
}
