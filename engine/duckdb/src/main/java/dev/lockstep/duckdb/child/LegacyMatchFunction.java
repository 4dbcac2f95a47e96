package dev.lockstep.duckdb.child;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.lockstep.duckdb.LegacyPredicates;
import dev.lockstep.sql.SqlLiterals;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDataChunkReader;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.duckdb.DuckDBWritableVector;

/**
 * Evaluates the SQL of deletes that format version 1 stored. A row on which it fails does not
 * match.
 *
 * <p>Within a scan's own statement, the optimizer decides from the other rows which operands are
 * evaluated, and TRY lets some errors through. So a scalar function evaluates the SQL in a separate
 * statement, which sees only the values of the rows, and bisects a batch that fails.
 *
 * <p>That statement runs in its own database, with the optimizer passes under which the delete was
 * committed. They decide its rows: {@code k * 1000000000 > 0} overflows unless it is rewritten.
 */
final class LegacyMatchFunction {

  /** These depend on the state of the node, not on the row, so they fail the scan. */
  private static final Pattern TRANSIENT_ERROR =
      Pattern.compile("(?i)(Out of Memory|IO|Interrupt|Fatal|Connection) Error");

  /** One for the process, and opened only if a warehouse has such a delete. */
  private static final Supplier<DuckDBConnection> DATABASE =
      Suppliers.memoize(LegacyMatchFunction::openDatabase);

  private LegacyMatchFunction() {}

  private static DuckDBConnection openDatabase() {
    Properties properties = new Properties();
    properties.setProperty("threads", "1");
    properties.setProperty("temp_directory", "");
    properties.setProperty("autoinstall_known_extensions", "false");
    properties.setProperty("autoload_known_extensions", "false");
    properties.setProperty("disable_database_invalidation", "true");
    try {
      var database = (DuckDBConnection) new DuckDBDriver().connect("jdbc:duckdb:", properties);
      Jdbc.execute(
          database,
          """
          SET GLOBAL TimeZone = 'UTC';
          SET GLOBAL Calendar = 'gregorian';
          SET async_threads = 0;
          SET disabled_optimizers = 'statistics_propagation,row_group_pruner,compressed_materialization';
          SET enable_external_access = false;
          SET lock_configuration = true
          """);
      return database;
    } catch (SQLException e) {
      throw new IllegalStateException("cannot start DuckDB for the deletes of format version 1", e);
    }
  }

  static void registerFunction(DuckDBConnection root) throws SQLException {
    try (DuckDBScalarFunctionBuilder builder = DuckDBFunctions.scalarFunction()) {
      builder
          .withName(LegacyPredicates.FUNCTION_NAME)
          .withParameters(DuckDBColumnType.VARCHAR, DuckDBColumnType.VARCHAR)
          .withReturnType(DuckDBColumnType.BOOLEAN)
          .withVectorizedFunction(LegacyMatchFunction::evaluateChunk)
          .register(root);
    }
  }

  private static void evaluateChunk(DuckDBDataChunkReader input, DuckDBWritableVector output)
      throws SQLException {
    List<String> rows = input.stream().mapToObj(input.vector(1)::getString).toList();
    if (rows.isEmpty()) {
      return;
    }
    try (Connection connection = DATABASE.get().duplicate()) {
      Set<String> matches =
          findMatches(connection, input.vector(0).getString(0), rows.stream().distinct().toList());
      for (int index = 0; index < rows.size(); index++) {
        output.setBoolean(index, matches.contains(rows.get(index)));
      }
    }
  }

  private static Set<String> findMatches(Connection connection, String query, List<String> rows)
      throws SQLException {
    String batch = SqlLiterals.quote(String.join("\n", rows));
    Set<String> matches = new HashSet<>();
    try (Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "WITH batch AS (SELECT unnest(string_split(%s, chr(10))) AS encoded_row) %s"
                    .formatted(batch, query))) {
      while (result.next()) {
        if (result.getBoolean(2)) {
          matches.add(requireNonNull(result.getString(1)));
        }
      }
    } catch (SQLException e) {
      if (connection.isClosed()
          || TRANSIENT_ERROR.matcher(String.valueOf(e.getMessage())).lookingAt()) {
        throw e;
      }
      if (rows.size() > 1) {
        int middle = rows.size() / 2;
        matches.addAll(findMatches(connection, query, rows.subList(0, middle)));
        matches.addAll(findMatches(connection, query, rows.subList(middle, rows.size())));
      }
    }
    return matches;
  }
}
