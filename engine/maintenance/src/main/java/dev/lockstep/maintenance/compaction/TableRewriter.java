package dev.lockstep.maintenance.compaction;

import com.google.common.collect.Lists;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.Value;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.DataFile;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.staging.Stager;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Executes one table's {@link CompactionPlan}: writes its outputs and describes them as changes.
 */
final class TableRewriter {
  /** Small enough that a selective historical query skips most of a file. */
  private static final int ROW_GROUP_ROW_COUNT = 61_440;

  private final InternalSession session;
  private final Stager stager;
  private final Table table;
  private final TableSchema schema;
  private final List<Column> sortColumns;

  private TableRewriter(InternalSession session, Stager stager, Table table) {
    this.session = session;
    this.stager = stager;
    this.table = table;
    this.schema = table.getSchema();
    this.sortColumns = session.getSortColumns(table);
  }

  /**
   * Returns the changes for {@code plan}, which was made at {@code snapshotVersion}. They must
   * commit together.
   */
  static List<Change> rewrite(
      CompactionPlan plan, long snapshotVersion, InternalSession session, Stager stager) {
    TableRewriter rewriter = new TableRewriter(session, stager, plan.table());
    TableTarget target = TableTarget.of(plan.table());
    List<Change> changes = new ArrayList<>();
    for (CompactionPlan.Rewrite rewrite : plan.rewrites()) {
      changes.add(
          new Change.Compact(
              target,
              snapshotVersion,
              Lists.transform(rewrite.inputs(), FileEntry::getKey),
              rewriter.writeOutputs(rewrite)));
    }
    if (!plan.retiredDeletes().isEmpty()) {
      changes.add(
          new Change.Compact(
              target,
              snapshotVersion,
              Lists.transform(plan.retiredDeletes(), FileEntry::getKey),
              List.of()));
    }
    return changes;
  }

  private List<EntryContent> writeOutputs(CompactionPlan.Rewrite rewrite) {
    List<EntryContent> outputs = new ArrayList<>();
    writeLiveRows(rewrite).forEach(file -> outputs.add(new EntryContent.Rows(file)));
    if (rewrite.mayExposeOlderRows()) {
      writeFile(selectDeadKeys(rewrite.inputs()), schema.getKeyColumns(), rewrite)
          .map(EntryContent.EqualityDelete::new)
          .ifPresent(outputs::add);
    }
    return outputs;
  }

  private List<DataFile> writeLiveRows(CompactionPlan.Rewrite rewrite) {
    Optional<List<@Nullable Object[]>> rows =
        rewrite.standalone() ? Optional.empty() : session.readLiveRows(table, rewrite.inputs());
    if (rows.isPresent()) {
      return stager.packRows(schema, sortRows(rows.get())).stream().toList();
    }
    String order = sortColumns.isEmpty() ? "" : " ORDER BY " + joinNames(sortColumns);
    String liveRows =
        "SELECT "
            + joinNames(schema.columns())
            + " FROM "
            + session.bindLiveRows(table, rewrite.inputs())
            + order;
    return writeFile(liveRows, schema.columns(), rewrite).stream().toList();
  }

  private List<@Nullable Object[]> sortRows(List<@Nullable Object[]> rows) {
    Comparator<@Nullable Object[]> order = (_, _) -> 0;
    for (Column column : sortColumns) {
      int index = schema.columns().indexOf(column);
      order =
          order.thenComparing((left, right) -> compareValues(column, left[index], right[index]));
    }
    rows.sort(order);
    return rows;
  }

  /** Orders NULL last, as DuckDB does. */
  private static int compareValues(Column column, @Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    return switch (left) {
      case Long number -> number.compareTo((Long) right);
      case LocalDateTime time -> time.compareTo((LocalDateTime) right);
      default -> Value.of(column.type(), left).compareTo(Value.of(column.type(), right));
    };
  }

  // A key whose live row is in a newer file must not be listed: the delete would be newer still.
  private String selectDeadKeys(List<FileEntry> inputs) {
    Bounds bounds =
        inputs.stream()
            .map(input -> input.content().getBounds())
            .reduce(Bounds::union)
            .orElseThrow();
    String keys = joinNames(schema.getKeyColumns());
    return "SELECT %1$s FROM %2$s EXCEPT SELECT %1$s FROM %3$s"
        .formatted(
            keys,
            session.bindFiles(schema.getKeyColumns(), inputs),
            session.bindTable(table, bounds.toFilter(schema.primaryKey())));
  }

  private Optional<DataFile> writeFile(
      String sql, List<Column> columns, CompactionPlan.Rewrite rewrite) {
    InternalSession.ParquetOutput output = session.copyToParquet(sql, columns, ROW_GROUP_ROW_COUNT);
    if (output.rowCount() == 0) {
      return Optional.empty();
    }
    StagedFile staged =
        rewrite.standalone()
            ? stager.adoptStandaloneFile(schema, output.file())
            : stager.adoptFile(schema, output.file());
    return Optional.of(staged.file());
  }

  private static String joinNames(List<Column> columns) {
    return columns.stream().map(Column::getPhysicalName).collect(Collectors.joining(", "));
  }
}
