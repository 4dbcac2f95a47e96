package dev.lockstep.maintenance.compaction;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.ImportIds;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.sql.SqlLiterals;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Gives DuckDB the rows of a rewrite, which it reads once for each output. */
final class RewriteInputs {
  private RewriteInputs() {}

  /**
   * Like {@link InternalSession#bindLiveRows}. Files that lack most of {@code columns} are scanned
   * without those, because each added column would enlarge both the passes and their number.
   */
  static String bindLiveRows(
      InternalSession session, Table table, List<Column> columns, List<FileEntry> inputs) {
    Map<Boolean, List<FileEntry>> inputsByIsNarrow =
        inputs.stream()
            .collect(
                Collectors.groupingBy(
                    input -> 2 * FileWeights.getFile(input).columnIds().size() < columns.size()));
    List<FileEntry> narrowInputs = inputsByIsNarrow.get(true);
    List<FileEntry> wideInputs = inputsByIsNarrow.get(false);
    if (narrowInputs == null) {
      return session.bindLiveRows(table, columns, inputs);
    }
    String narrowRows = selectPaddedRows(session, table, columns, narrowInputs);
    return wideInputs == null
        ? "(%s)".formatted(narrowRows)
        : "(%s UNION ALL BY NAME FROM %s)"
            .formatted(narrowRows, session.bindLiveRows(table, columns, wideInputs));
  }

  private static String selectPaddedRows(
      InternalSession session, Table table, List<Column> columns, List<FileEntry> inputs) {
    Set<Integer> scannedIds =
        inputs.stream()
            .flatMap(input -> FileWeights.getFile(input).columnIds().stream())
            .collect(Collectors.toCollection(HashSet::new));
    // A scan needs one column, and derives the import id of a file that does not store it.
    scannedIds.addAll(List.of(columns.getFirst().id(), ImportIds.COLUMN.id()));
    List<Column> scannedColumns =
        columns.stream().filter(column -> scannedIds.contains(column.id())).toList();
    String projection =
        columns.stream()
            .map(
                column ->
                    scannedIds.contains(column.id())
                        ? column.getPhysicalName()
                        : SqlLiterals.cast("NULL", column.type())
                            + " AS "
                            + column.getPhysicalName())
            .collect(Collectors.joining(", "));
    return "SELECT %s FROM %s"
        .formatted(projection, session.bindLiveRows(table, scannedColumns, inputs));
  }
}
