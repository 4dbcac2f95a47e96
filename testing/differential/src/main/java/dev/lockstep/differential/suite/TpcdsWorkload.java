package dev.lockstep.differential.suite;

import com.google.common.base.Joiner;
import com.google.common.collect.FluentIterable;
import com.google.common.io.Resources;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import io.trino.tpcds.column.ColumnType;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Scale factor 1, with Trino's generator. Spark SQL's test jar, on the class path, has the queries.
 */
final class TpcdsWorkload implements Workload {
  private static final Set<Integer> TWO_PART_QUERIES = Set.of(14, 23, 24, 39);

  @Override
  public void generateTables(PlainDuckDb duckDb, Path outputDirectory)
      throws IOException, SQLException {
    for (Table table : Table.getBaseTables()) {
      if (table == Table.DBGEN_VERSION) {
        continue;
      }
      Map<String, String> types = new LinkedHashMap<>();
      for (Column column : table.getColumns()) {
        types.put(column.getName(), renderType(column.getType()));
      }
      // A result has the row of the table, and then those of its child table.
      duckDb.convertLines(
          FluentIterable.from(
                  Results.constructResults(table, Session.getDefaultSession().withTable(table)))
              .filter(rows -> !rows.isEmpty())
              .transform(rows -> Joiner.on('|').useForNull("").join(rows.getFirst())),
          types,
          outputDirectory.resolve(table.getName()));
    }
  }

  private static String renderType(ColumnType type) {
    return switch (type.getBase()) {
      case DECIMAL ->
          "DECIMAL("
              + type.getPrecision().orElseThrow()
              + ","
              + type.getScale().orElseThrow()
              + ")";
      case IDENTIFIER -> "BIGINT";
      case INTEGER -> "INTEGER";
      case DATE -> "DATE";
      default -> "VARCHAR";
    };
  }

  @Override
  public Map<String, String> readQueries() throws IOException {
    Map<String, String> queries = new LinkedHashMap<>();
    for (int number = 1; number <= 99; number++) {
      for (String part : TWO_PART_QUERIES.contains(number) ? List.of("a", "b") : List.of("")) {
        String name = "q" + number + part;
        String text =
            Resources.toString(
                Resources.getResource("tpcds/" + name + ".sql"), StandardCharsets.UTF_8);
        // Spark has other quotes and fewer reserved words, and names one column differently.
        queries.put(
            name,
            text.replaceAll("`([^`]*)`|\\b((?i)at|returns)\\b", "\"$1$2\"")
                .replaceAll("c_last_review_date\\b", "$0_sk"));
      }
    }
    return queries;
  }
}
