package dev.lockstep.duckdb;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.lockstep.duckdb.protocol.VectorLayout;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.RowBatcher;
import dev.lockstep.sql.ListJson;
import dev.lockstep.sql.SqlLiterals;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rows that the node produces while DuckDB scans them.
 *
 * @param columns named by letters, digits and underscores
 * @param opener starts one pass over some of the columns, on the thread of the statement; a
 *     statement makes any number of passes
 */
public record RowSource(
    List<Column> columns, long estimatedRowCount, Function<List<Column>, BatchSource> opener) {
  /** Returns a source of lists of canonical Java values. */
  public static RowSource ofRows(
      List<Column> columns, long estimatedRowCount, Iterable<List<@Nullable Object>> rows) {
    return new RowSource(
        columns,
        estimatedRowCount,
        selected -> {
          List<Integer> indexes = selected.stream().map(columns::indexOf).toList();
          return new RowBatcher(
              selected,
              Iterators.transform(
                  rows.iterator(),
                  row -> Lists.<Integer, @Nullable Object>transform(indexes, row::get)));
        });
  }

  String renderScan(long executionId, int sourceIndex) {
    String call =
        VectorLayout.FUNCTION_NAME
            + "("
            + executionId
            + ", "
            + sourceIndex
            + ", "
            + estimatedRowCount
            + ", "
            + SqlLiterals.quote(VectorLayout.formatColumns(columns))
            + ")";
    List<String> conversions = new ArrayList<>();
    for (Column column : columns) {
      String name = Identifiers.quote(column.name());
      switch (column.type().kind()) {
        case UUID, JSON ->
            conversions.add(StoredValues.renderCast(name, column.type()) + " AS " + name);
        case BLOB -> conversions.add("from_base64(" + name + ") AS " + name);
        case LIST -> conversions.add(ListJson.renderParsing(name, column.type()) + " AS " + name);
        default -> {}
      }
    }
    return conversions.isEmpty()
        ? call
        : "(SELECT * REPLACE (" + String.join(", ", conversions) + ") FROM " + call + ")";
  }
}
