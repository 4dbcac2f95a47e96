package dev.lockstep.differential.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.differential.history.Statement;
import dev.lockstep.differential.history.Step;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Plain tables in an in-memory DuckDB, which define the expected outcomes. */
public final class ReferenceDatabase implements AutoCloseable {
  private static final Pattern DECIMAL_OVERFLOW =
      Pattern.compile(
          "Conversion Error: Could not convert string \"(?<text>[-.\\d]+)\" to"
              + " (?<type>DECIMAL\\((?<precision>\\d+),(?<scale>\\d+)\\))");
  private static final Pattern DECIMAL_CAST =
      Pattern.compile("CAST\\('(?<text>[-.\\d]+)' AS (?<type>DECIMAL\\(\\d+,\\d+\\))\\)");

  private static final Pattern IN_PLACE_UPDATE = Pattern.compile("\\bUPDATE |OR REPLACE INTO ");
  private static final String TABLES_QUERY =
      "SELECT format('\"{}\".\"{}\"', schema_name, table_name) FROM duckdb_tables() ORDER BY 1";
  private static final String FLOAT_COLUMNS_QUERY =
      """
      SELECT format('"{}" ("{}")', table_name, column_name) FROM duckdb_columns()
        JOIN duckdb_tables() USING (table_oid, table_name, schema_name)
      WHERE schema_name = current_schema() AND data_type IN ('FLOAT', 'DOUBLE')
      """;

  private static final Pattern CREATE_VIEW = Pattern.compile("CREATE OR REPLACE VIEW (\\S+)");

  private final Connection connection;

  /** By name. Each view follows those that it reads. */
  private final Map<String, String> viewDefinitions = new LinkedHashMap<>();

  public ReferenceDatabase() throws SQLException {
    Properties properties = new Properties();
    properties.putAll(
        Map.of(
            "threads",
            "1",
            "memory_limit",
            "2GB",
            "temp_directory",
            "",
            "autoinstall_known_extensions",
            "false",
            "autoload_known_extensions",
            "false"));
    connection = DriverManager.getConnection("jdbc:duckdb:", properties);
    // The optimizer has defects. The binder applies the deliminator even without it.
    executeSql(
        "SET TimeZone = 'UTC'; SET Calendar = 'gregorian'; SET disabled_optimizers = 'deliminator'; PRAGMA disable_optimizer");
    executeSql("CREATE SCHEMA " + Step.DATASET + "; USE " + Step.DATASET);
  }

  /**
   * DuckDB reports a string constant that overflows its DECIMAL type only once a row reaches it. If
   * that is the {@code failure} of {@code sql}, and the rows are the same with NULL, 0 and both
   * bounds of the type as the constant, returns {@code sql} with NULL.
   */
  public Optional<String> removeUnneededConstant(String sql, Outcome.Failure failure) {
    List<String> variants =
        listSubstitutions(failure).stream().map(substitution -> substitution.apply(sql)).toList();
    Set<Multiset<List<Object>>> results = new HashSet<>();
    for (String variant : variants) {
      if (!(runQuery(variant) instanceof Outcome.Rows result)) {
        return Optional.empty();
      }
      results.add(HashMultiset.create(result.rows()));
    }
    return results.size() == 1 ? Optional.of(variants.getFirst()) : Optional.empty();
  }

  /** The same for a write, after which the tables must be equal. Changes nothing. */
  public Optional<List<String>> removeUnneededConstant(
      List<String> statements, Outcome.Failure failure) throws SQLException {
    Set<List<Multiset<List<Object>>>> states = new HashSet<>();
    List<List<String>> variants =
        listSubstitutions(failure).stream()
            .map(substitution -> statements.stream().map(substitution).toList())
            .toList();
    for (List<String> variant : variants) {
      executeSql("BEGIN");
      try {
        for (String sql : variant) {
          executeSql(sql);
        }
        states.add(readTables());
      } catch (SQLException _) {
        return Optional.empty();
      } finally {
        executeSql("ROLLBACK");
      }
    }
    return states.size() == 1 ? Optional.of(variants.getFirst()) : Optional.empty();
  }

  /** A canonical text is a string literal. */
  private List<Multiset<List<Object>>> readTables() {
    return readRows(TABLES_QUERY).stream()
        .<Multiset<List<Object>>>map(
            row -> HashMultiset.create(readRows("FROM query_table(" + row.getFirst() + ")")))
        .toList();
  }

  private List<List<Object>> readRows(String sql) {
    return ((Outcome.Rows) runQuery(sql)).rows();
  }

  private static List<UnaryOperator<String>> listSubstitutions(Outcome.Failure failure) {
    Matcher overflow = DECIMAL_OVERFLOW.matcher(failure.message());
    if (!overflow.lookingAt()) {
      return List.of();
    }
    String literal = "'" + overflow.group("text") + "'";
    int precision = Integer.parseInt(requireNonNull(overflow.group("precision")));
    int scale = Integer.parseInt(requireNonNull(overflow.group("scale")));
    String maximum = new BigDecimal("9".repeat(precision)).movePointLeft(scale).toPlainString();
    return Stream.of("NULL", "0", "'" + maximum + "'", "'-" + maximum + "'")
        .<UnaryOperator<String>>map(
            value -> sql -> sql.replace(literal, value + "::" + overflow.group("type")))
        .toList();
  }

  /**
   * Returns the error of each string constant that overflows the DECIMAL type that DuckDB binds it
   * to in {@code sql}. Whether a row reaches such a constant depends on the order of evaluation.
   */
  public List<String> listConstantErrors(String sql) throws SQLException {
    String plan;
    try (PreparedStatement statement = connection.prepareStatement("EXPLAIN (FORMAT json) " + sql);
        ResultSet result = statement.executeQuery()) {
      result.next();
      plan = requireNonNull(result.getString(2));
    }
    return DECIMAL_CAST
        .matcher(plan)
        .results()
        .filter(cast -> runQuery("SELECT " + cast.group()) instanceof Outcome.Failure)
        .map(
            cast ->
                "Conversion Error: Could not convert string \"%s\" to %s"
                    .formatted(cast.group("text"), cast.group("type")))
        .toList();
  }

  public Outcome runQuery(String sql) {
    // Values are read as text, because the driver changes dates before 1582 and infinite ones.
    try (PreparedStatement original = connection.prepareStatement(sql);
        PreparedStatement asText =
            connection.prepareStatement("SELECT COLUMNS(*)::VARCHAR FROM (" + sql + ")");
        ResultSet result = asText.executeQuery()) {
      ResultSetMetaData metadata = requireNonNull(original.getMetaData());
      List<Outcome.Column> columns = new ArrayList<>();
      for (int index = 1; index <= metadata.getColumnCount(); index++) {
        columns.add(
            new Outcome.Column(metadata.getColumnLabel(index), metadata.getColumnTypeName(index)));
      }
      List<List<Object>> rows = new ArrayList<>();
      while (result.next()) {
        List<Object> row = new ArrayList<>(columns.size());
        for (Outcome.Column column : columns) {
          row.add(CanonicalValues.parseText(column.type(), result.getString(row.size() + 1)));
        }
        rows.add(row);
      }
      return new Outcome.Rows(columns, rows);
    } catch (SQLException e) {
      return createFailure(e);
    }
  }

  public ReferencePlan readPlan(String sql) throws SQLException {
    return ReferencePlan.readPlan(connection, sql);
  }

  /** Returns {@code sql} with the casts that keep the decimals of its values. */
  public String addExactCasts(String sql) throws SQLException {
    return ExactStatements.addCasts(connection, sql);
  }

  /** A statement after {@link #addExactCasts}, and its plan. */
  public record PlannedWrite(String sql, ReferencePlan plan) {}

  /** Plans {@code statements}, each after the effects of those before it, and changes nothing. */
  public List<PlannedWrite> planWrites(List<String> statements) throws SQLException {
    List<PlannedWrite> writes = new ArrayList<>();
    executeSql("BEGIN");
    for (String original : statements) {
      String sql = addExactCasts(original);
      writes.add(new PlannedWrite(sql, readPlan(sql)));
      try {
        if (writes.size() < statements.size()) {
          executeSql(sql);
        }
      } catch (SQLException _) {
        // The write fails here again, unless a constant is removed from it.
        executeSql("ROLLBACK; BEGIN");
      }
    }
    executeSql("ROLLBACK");
    return writes;
  }

  /**
   * Records the views among the committed {@code statements}. A view follows the types of its
   * tables, so a change of a type gives it other casts.
   */
  public void updateViews(List<String> statements) throws SQLException {
    for (String sql : statements) {
      Matcher view = CREATE_VIEW.matcher(sql);
      if (view.lookingAt()) {
        viewDefinitions.put(requireNonNull(view.group(1)), sql);
      }
    }
    if (statements.stream().anyMatch(sql -> sql.contains(" ALTER COLUMN "))) {
      for (String definition : viewDefinitions.values()) {
        // This fails for a view that has lost a column, which no statement reads again.
        executeTransaction(List.of(addExactCasts(definition)));
      }
    }
  }

  /** Shows which errors the optimizer can cause. Its rows are no reference. */
  public Outcome runOptimizedQuery(String sql) throws SQLException {
    executeSql("PRAGMA enable_optimizer");
    Outcome outcome = runQuery(sql);
    executeSql("PRAGMA disable_optimizer");
    return outcome;
  }

  /** Applies all of {@code statements} or none. */
  public Outcome runTransaction(List<String> statements) throws SQLException {
    // DuckDB skips an update of 0.0 to -0.0, unless an index makes it delete and insert the row.
    List<String> indexNames = new ArrayList<>();
    if (statements.stream().anyMatch(IN_PLACE_UPDATE.asPredicate())) {
      for (String column : listFloatColumns()) {
        indexNames.add("zero_signs_" + indexNames.size());
        executeSql("CREATE INDEX %s ON %s".formatted(indexNames.getLast(), column));
      }
    }
    Outcome outcome = executeTransaction(statements);
    for (String name : indexNames) {
      executeSql("DROP INDEX IF EXISTS " + name);
    }
    return outcome;
  }

  /** Returns each as {@code table (column)}. */
  private List<String> listFloatColumns() throws SQLException {
    List<String> columns = new ArrayList<>();
    try (PreparedStatement statement = connection.prepareStatement(FLOAT_COLUMNS_QUERY);
        ResultSet result = statement.executeQuery()) {
      while (result.next()) {
        columns.add(requireNonNull(result.getString(1)));
      }
    }
    return columns;
  }

  private Outcome executeTransaction(List<String> statements) throws SQLException {
    executeSql("BEGIN");
    try {
      for (String sql : statements) {
        executeSql(sql);
      }
    } catch (SQLException e) {
      executeSql("ROLLBACK");
      // DuckDB fails if a DELETE matches a row twice that its own transaction has inserted.
      if (statements.size() > 1
          && String.valueOf(e.getMessage()).contains("Failed to delete all rows from index")) {
        Outcome first = executeTransaction(statements.subList(0, 1));
        return first instanceof Outcome.Failure
            ? first
            : executeTransaction(statements.subList(1, statements.size()));
      }
      return createFailure(e);
    }
    executeSql("COMMIT");
    return new Outcome.Committed();
  }

  /** Returns whether an expression of {@code statement} fails on a live row of its table. */
  public boolean hasFailingRow(Statement statement) {
    return statement.errorProbes().stream()
        .anyMatch(probe -> runQuery(probe) instanceof Outcome.Failure);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private void executeSql(String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static Outcome createFailure(SQLException error) {
    return new Outcome.Failure(String.valueOf(error.getMessage()), true);
  }
}
