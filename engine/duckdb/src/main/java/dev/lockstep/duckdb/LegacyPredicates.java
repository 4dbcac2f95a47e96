package dev.lockstep.duckdb;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.BatchSource;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import dev.lockstep.sql.SqlLiterals;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the SQL of deletes that format version 1 stored. A row on which it fails does not match.
 */
public final class LegacyPredicates {
  public static final String FUNCTION_NAME = ErrorTranslator.INTERNAL_PREFIX + "legacy_match";

  private static final Column ROW_INDEX =
      new Column(Integer.MAX_VALUE, "row_index", ColumnType.of(TypeKind.INTEGER), false);

  private LegacyPredicates() {}

  /** Returns a condition over physical column names that is true where {@code sql} is true. */
  public static String renderCondition(String sql, Map<Integer, ColumnType> columnTypes) {
    // The leading constants keep both lists valid if the SQL names no column.
    StringJoiner encoded = new StringJoiner(", ").add("'c0', 0");
    StringJoiner decoded = new StringJoiner(", ").add("encoded_row");
    columnTypes.forEach(
        (id, type) -> {
          String name = Column.getPhysicalName(id);
          encoded.add("'%s', TRY_CAST(%s AS %s)::VARCHAR".formatted(name, name, type));
          decoded.add("CAST(encoded_row ->> '%s' AS %s) AS %s".formatted(name, type, name));
        });
    String query =
        "SELECT encoded_row, TRY(CAST(%s AS BOOLEAN)) FROM (SELECT %s FROM batch)"
            .formatted(sql, decoded);
    return "%s(%s, json_object(%s)::VARCHAR)"
        .formatted(FUNCTION_NAME, SqlLiterals.quote(query), encoded);
  }

  /**
   * Returns the indexes of the {@code rows} that the SQL of {@code predicate} matches. Their
   * vectors are those of its {@code columnTypes}. Any thread may call it, also while {@code parent}
   * runs a statement.
   */
  public static BitSet matchRows(Execution parent, RowPredicate predicate, Batch rows) {
    List<Column> columns = new ArrayList<>();
    predicate
        .columnTypes()
        .forEach((id, type) -> columns.add(new Column(id, Column.getPhysicalName(id), type, true)));
    columns.add(ROW_INDEX);
    Vector indexes = new Vector(Layout.LONGS);
    LongStream.range(0, rows.rowCount()).forEach(indexes::appendValue);
    List<Vector> vectors =
        ImmutableList.<Vector>builder().addAll(rows.vectors()).add(indexes).build();
    String sql = ((RowPredicate.LegacySql) requireNonNull(predicate.residual())).sql();
    try (Execution execution = parent.openChild()) {
      // The caller may hold the last permit for queries.
      execution.setWorkload(Workload.WRITES);
      String source =
          execution.registerRowSource(
              new RowSource(
                  columns,
                  rows.rowCount(),
                  selected ->
                      new SingleBatch(
                          new Batch(
                              selected.stream().map(columns::indexOf).map(vectors::get).toList(),
                              rows.rowCount()))));
      BitSet matches = new BitSet();
      for (RowBatch result =
              execution.startQuery(
                  "SELECT row_index FROM "
                      + source
                      + " WHERE "
                      + renderCondition(sql, predicate.columnTypes()));
          ;
          result = execution.readBatch()) {
        result.rows().forEach(row -> matches.set((Integer) requireNonNull(row.getFirst())));
        if (result.last()) {
          return matches;
        }
      }
    }
  }

  private static final class SingleBatch implements BatchSource {
    private @Nullable Batch remaining;

    SingleBatch(Batch batch) {
      remaining = batch;
    }

    @Override
    public @Nullable Batch readBatch() {
      Batch batch = remaining;
      remaining = null;
      return batch;
    }

    @Override
    public void close() {}
  }
}
