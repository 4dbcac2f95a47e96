package dev.lockstep.executor.expression;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import dev.lockstep.duckdb.child.DialectFunctions;
import dev.lockstep.scan.vector.Vector;
import dev.lockstep.sql.SqlLiterals;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Plain DuckDB, which binds expressions and returns values in the form of the executor. */
final class ReferenceDatabase implements AutoCloseable {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();

  private final Connection connection;

  ReferenceDatabase() throws SQLException {
    connection =
        DriverManager.getConnection(
            "jdbc:duckdb:;autoinstall_known_extensions=false;autoload_known_extensions=false;threads=1;disable_database_invalidation=true");
    DialectFunctions.registerFunctions(connection);
    execute("SET TimeZone = 'UTC'; SET disabled_optimizers = 'statistics_propagation'");
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Binds {@code sql} over all columns of {@code table}; empty if DuckDB refuses it. */
  Optional<JsonNode> bindExpression(String sql, String table) throws SQLException, IOException {
    String query = SqlLiterals.quote("SELECT *, " + sql + " FROM " + table);
    String plan =
        (String)
            queryValues(
                    "json_serialize_plan(" + query + ", optimize := false)", ValueType.VARCHAR, "")
                .getFirst();
    JsonNode expressions = MAPPER.readTree(plan.replace(":NAN", ":NaN")).at("/plans/0/expressions");
    return Optional.ofNullable(expressions.get(expressions.size() - 1));
  }

  List<Object> queryValues(String sql, ValueType type, String fromClause) throws SQLException {
    String text =
        switch (type.kind()) {
          case BOOLEAN -> "v::INT";
          case FLOAT -> "v::DOUBLE";
          case BLOB -> "hex(v)";
          case DATE ->
              "CASE WHEN isinf(v) THEN if(v > 'epoch', 1, -1) * 2147483647 ELSE v - DATE 'epoch' END";
          case TIMESTAMP, TIMESTAMPTZ ->
              "CASE WHEN isinf(v) THEN if(v > 'epoch', 1, -1) * 9223372036854775807 ELSE epoch_us(v) END";
          default -> "v";
        };
    List<Object> values = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT (%s)::VARCHAR FROM (SELECT %s AS v %s OFFSET 0)"
                    .formatted(text, sql, fromClause))) {
      while (rows.next()) {
        values.add(rows.getString(1) == null ? null : parseValue(rows.getString(1), type));
      }
    }
    return values;
  }

  private static Object parseValue(String text, ValueType type) {
    return switch (type.kind()) {
      case VARCHAR, JSON, INTERVAL -> text;
      case FLOAT, DOUBLE -> Double.valueOf(text.replace("inf", "Infinity").replace("nan", "NaN"));
      case BLOB -> ByteString.fromHex(text);
      case UUID -> UUID.fromString(text);
      default -> Vector.narrowInteger(new BigDecimal(text).setScale(type.scale()).unscaledValue());
    };
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
