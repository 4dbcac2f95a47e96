package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Lists;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.query.InternalSession;
import dev.lockstep.sql.SqlLiterals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Divides the rows of a rewrite into ranges, each of which becomes one file. */
final class OutputRanges {
  private static final int SAMPLE_ROW_COUNT = 8_192;

  /** Bounds the memory of the sample. Column bounds keep an even shorter prefix. */
  private static final int MAX_KEY_BYTES = 256;

  private OutputRanges() {}

  /**
   * Returns the columns by which files are divided. Time comes first, so that a time filter prunes
   * files and new rows overlap no old ones. The sort order within a file serves other filters.
   */
  static List<Column> listRangeColumns(TableSchema schema) {
    Stream<Column> columns =
        schema.hasPrimaryKey()
            ? schema.getKeyColumns().stream()
            : Stream.concat(
                schema.getSortColumns().stream(),
                schema.columns().stream().filter(OutputRanges::isTime).limit(1));
    List<Column> ordered =
        columns.distinct().sorted(Comparator.comparing(column -> !isTime(column))).toList();
    return ordered.isEmpty() ? schema.columns().subList(0, 1) : ordered;
  }

  static boolean isTime(Column column) {
    TypeKind kind = column.type().kind();
    return kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ || kind == TypeKind.DATE;
  }

  /**
   * Returns up to {@code rangeCount} conditions, of which each row of {@code relation} satisfies
   * exactly one. The ranges have about equal shares of its {@code decodedBytes}.
   */
  static List<String> listConditions(
      InternalSession session,
      TableSchema schema,
      String relation,
      long decodedBytes,
      long rangeCount) {
    if (rangeCount <= 1) {
      return List.of("TRUE");
    }
    String key = renderKey(schema);
    String rowBytes =
        FileWeights.listStringColumns(schema.columns()).stream()
            .map(column -> " + coalesce(%s, 0)".formatted(FileWeights.renderLength(column)))
            .collect(
                Collectors.joining(
                    "", String.valueOf(schema.columns().size() * DataFile.BYTES_PER_VALUE), ""));
    // A row is sampled in proportion to its size, so that a few long rows are not missed.
    String sql =
        """
        SELECT min(range_key) FROM (
          SELECT range_key,
            (sum(weight) OVER (ORDER BY range_key) - weight) * %1$d // sum(weight) OVER () AS range_number
          FROM (
            SELECT range_key, sum(greatest(row_bytes, %2$d)) AS weight
            FROM (SELECT %3$s AS range_key, %4$s AS row_bytes, row_number() OVER () AS row_index FROM %5$s)
            WHERE hash(row_index) %% %2$d < row_bytes GROUP BY range_key))
        WHERE range_number > 0 GROUP BY range_number ORDER BY 1
        """
            .formatted(
                rangeCount, Math.max(1, decodedBytes / SAMPLE_ROW_COUNT), key, rowBytes, relation);
    List<String> conditions = new ArrayList<>();
    String lowerCondition = "TRUE";
    for (var row : session.query(sql).readAllRows()) {
      String boundary = SqlLiterals.render(row.getFirst());
      conditions.add(lowerCondition + " AND " + key + " < " + boundary);
      lowerCondition = key + " >= " + boundary;
    }
    conditions.add(lowerCondition);
    return conditions;
  }

  /** A sort key is never NULL, so it orders NULL and NaN too. That of a short key is a BIGINT. */
  private static String renderKey(TableSchema schema) {
    List<Column> columns = listRangeColumns(schema);
    List<String> parts = new ArrayList<>(Lists.transform(columns, Column::getPhysicalName));
    List<Column> stringColumns = FileWeights.listStringColumns(schema.columns());
    if (!schema.hasPrimaryKey() && !stringColumns.isEmpty()) {
      // Divides long rows that are equal on the range columns.
      parts.add(
          stringColumns.stream()
              .map(Column::getPhysicalName)
              .collect(Collectors.joining(", ", "hash(", ")")));
    }
    return parts.stream()
            .map(part -> part + ", 'ASC NULLS LAST'")
            .collect(Collectors.joining(", ", "create_sort_key(", ")"))
        + (FileWeights.listStringColumns(columns).isEmpty() ? "" : "[:" + MAX_KEY_BYTES + "]");
  }
}
