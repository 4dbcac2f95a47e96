package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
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

  private static boolean isTime(Column column) {
    TypeKind kind = column.type().kind();
    return kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMPTZ || kind == TypeKind.DATE;
  }

  /**
   * Returns up to {@code rangeCount} conditions, of which each row of {@code relation} satisfies
   * exactly one.
   */
  static List<String> listConditions(
      InternalSession session, TableSchema schema, String relation, long rangeCount) {
    if (rangeCount <= 1) {
      return List.of("TRUE");
    }
    // A sort key is never NULL, so it orders NULL and NaN too. That of a short key is a BIGINT.
    List<Column> columns = listRangeColumns(schema);
    String key =
        columns.stream()
                .map(column -> column.getPhysicalName() + ", 'ASC NULLS LAST'")
                .collect(Collectors.joining(", ", "create_sort_key(", ")"))
            + (FileWeights.listStringColumns(columns).isEmpty() ? "" : "[:" + MAX_KEY_BYTES + "]");
    String sql =
        """
        SELECT DISTINCT min(range_key) FROM (
          SELECT range_key, ntile(%d) OVER (ORDER BY range_key) AS range_number
          FROM (SELECT %s AS range_key FROM %s) USING SAMPLE reservoir(%d ROWS) REPEATABLE (1))
        WHERE range_number > 1 GROUP BY range_number ORDER BY 1
        """
            .formatted(rangeCount, key, relation, SAMPLE_ROW_COUNT);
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
}
