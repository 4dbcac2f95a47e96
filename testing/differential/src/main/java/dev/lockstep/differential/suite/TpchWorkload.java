package dev.lockstep.differential.suite;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.google.common.io.Resources;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchTable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;

/** Scale factor 1, with the generator and the queries of Trino's library. */
final class TpchWorkload implements Workload {
  @Override
  public void generateTables(PlainDuckDb duckDb, Path outputDirectory)
      throws IOException, SQLException {
    for (TpchTable<?> table : TpchTable.getTables()) {
      Map<String, String> types = new LinkedHashMap<>();
      for (TpchColumn<?> column : table.getColumns()) {
        String type = column.getType().getBase().name();
        types.put(
            column.getColumnName(),
            type.replace("IDENTIFIER", "BIGINT").replace("DOUBLE", "DECIMAL(15,2)"));
      }
      duckDb.convertLines(
          Iterables.transform(
              table.createGenerator(1, 1, 1),
              row -> CharMatcher.is('|').trimTrailingFrom(row.toLine())),
          types,
          outputDirectory.resolve(table.getTableName()));
    }
  }

  @Override
  public Map<String, String> readQueries() throws IOException {
    Map<String, String> queries = new LinkedHashMap<>();
    for (int number = 1; number <= 22; number++) {
      String text =
          Resources.toString(
              Resources.getResource(TpchTable.class, "queries/q" + number + ".sql"),
              StandardCharsets.UTF_8);
      // Query 15 creates a view first.
      queries.put(
          "q" + number,
          text.replaceAll("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)"));
    }
    return queries;
  }
}
