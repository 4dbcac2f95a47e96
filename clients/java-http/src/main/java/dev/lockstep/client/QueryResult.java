package dev.lockstep.client;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The results of the statements of one query, which all read {@code version}.
 *
 * @param staleness zero unless {@link Query#withMaxStaleness} or the token's limit was used
 */
public record QueryResult(long version, List<StatementResult> results, Duration staleness) {
  /** A result column and its SQL type. */
  public record ResultColumn(String name, String type) {}

  /**
   * The rows of one statement. Integers are {@code Long} ({@code BigInteger} beyond its range) and
   * floating-point numbers are {@code Double}, which holds a FLOAT exactly; decimals, UUIDs, dates
   * and timestamps have their JDK classes, and a BLOB is a {@code byte[]}.
   */
  public record StatementResult(List<ResultColumn> columns, List<List<@Nullable Object>> rows) {}

  public QueryResult {
    results = List.copyOf(results);
  }

  /** Returns the rows of the only statement. */
  public List<List<@Nullable Object>> getRows() {
    checkState(results.size() == 1, "the query has %s statements; use results()", results.size());
    return results.get(0).rows();
  }

  static QueryResult fromJson(JsonNode response) {
    return new QueryResult(
        response.required("version").asLong(),
        response.required("results").valueStream().map(QueryResult::decodeStatement).toList(),
        Duration.ofMillis(response.path("staleness_ms").asLong()));
  }

  private static StatementResult decodeStatement(JsonNode result) {
    List<ResultColumn> columns =
        result
            .required("columns")
            .valueStream()
            .map(
                column ->
                    new ResultColumn(
                        column.required("name").asText(), column.required("type").asText()))
            .toList();
    List<UnaryOperator<JsonNode>> wideners =
        columns.stream().map(column -> FloatValues.createWidener(column.type())).toList();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (JsonNode row : result.required("rows")) {
      List<@Nullable Object> values = new ArrayList<>(columns.size());
      for (ResultColumn column : columns) {
        JsonNode value = wideners.get(values.size()).apply(row.required(values.size()));
        values.add(JsonValues.decodeValue(value, column.type()));
      }
      rows.add(Collections.unmodifiableList(values));
    }
    return new StatementResult(columns, Collections.unmodifiableList(rows));
  }
}
