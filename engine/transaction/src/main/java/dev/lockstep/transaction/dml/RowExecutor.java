package dev.lockstep.transaction.dml;

import static dev.lockstep.transaction.dml.UnsupportedRowException.checkSupported;
import static java.util.stream.Collectors.joining;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.parquet.InvalidInputException;
import dev.lockstep.query.QueryResult;
import dev.lockstep.query.TableScan;
import dev.lockstep.staging.RowSource;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.transaction.sql.DmlStatement;
import dev.lockstep.transaction.sql.DmlStatement.Insert;
import dev.lockstep.transaction.sql.DmlStatement.Target;
import dev.lockstep.transaction.sql.DmlStatement.Update;
import dev.lockstep.transaction.sql.SqlText;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.Workspace;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@code INSERT ... VALUES}, and an UPDATE of one primary key, in Java. It leaves every
 * other form, and every error, to the {@link DmlExecutor}. See journal/hot-rows.md.
 */
public final class RowExecutor {
  /** Each key takes a query, so more are cheaper as one join. */
  private static final int MAX_KEY_COUNT = 64;

  /**
   * An edit that has been applied.
   *
   * @param scans those that have read the previous row
   * @param result empty if it has changed nothing
   */
  record AppliedEdit(
      RowEdit edit, List<TableScan> scans, Optional<List<@Nullable Object>> result) {}

  private final Workspace workspace;
  private final BiFunction<BoundTable, RowSource, List<StagedFile>> stager;
  private @Nullable HotRows hotRows;

  public RowExecutor(
      Workspace workspace, BiFunction<BoundTable, RowSource, List<StagedFile>> stager) {
    this.workspace = workspace;
    this.stager = stager;
  }

  /** From now on, the reads of rows are recorded only by {@link HotRows#applyPendingRows}. */
  public HotRows deferReads() {
    hotRows = new HotRows(workspace, this);
    return hotRows;
  }

  /** Returns the number of affected rows, or empty without an effect if SQL must run instead. */
  public OptionalLong tryExecute(DmlStatement statement) {
    try {
      return switch (statement) {
        case Insert insert -> OptionalLong.of(executeInsert(insert));
        case Update update -> {
          BoundTable table = resolveTarget(update.target());
          yield OptionalLong.of(
              applyEdits(table, List.of(RowEdit.parseUpdate(update, table.schema(), findNow()))));
        }
        case DmlStatement.Delete _, DmlStatement.Merge _, DmlStatement.Truncate _ ->
            OptionalLong.empty();
      };
    } catch (UnsupportedRowException _) {
      return OptionalLong.empty();
    }
  }

  /** A transaction that may be replayed must track which of its rows depend on the time. */
  private @Nullable Instant findNow() {
    return hotRows == null ? null : workspace.getNow();
  }

  private BoundTable resolveTarget(Target target) {
    BoundTable table = workspace.resolveWritableTable(target.table());
    checkSupported(
        target.withClause() == null
            && !table.schema().hasLatestBy()
            && !table.schema().hasNestedColumns()
            && workspace.findFutureLimit(table).isEmpty()
            && table.schema().columns().stream().allMatch(RowExecutor::isLoadedUnchanged));
    return table;
  }

  /** Returns whether loading a value that a query has returned stores the same value. */
  private static boolean isLoadedUnchanged(Column column) {
    return switch (column.type().kind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, FLOAT, DOUBLE, DECIMAL, VARCHAR, BLOB, UUID -> true;
      case DATE, TIMESTAMP, TIMESTAMPTZ -> true;
      default -> false;
    };
  }

  private long executeInsert(Insert insert) {
    BoundTable table = resolveTarget(insert.target());
    if (table.schema().hasPrimaryKey()) {
      return applyEdits(table, RowEdit.parseInsert(insert, table.schema(), findNow()));
    }
    checkSupported(insert.onConflict() == null);
    List<List<@Nullable Object>> rows = RowEdit.parseRows(insert, table.schema(), findNow());
    workspace.addRows(table.toTarget(), stageRows(table, rows));
    return rows.size();
  }

  private long applyEdits(BoundTable table, List<RowEdit> edits) {
    checkSupported(
        table.schema().hasPrimaryKey()
            && edits.size() <= MAX_KEY_COUNT
            && edits.stream().map(RowEdit::key).distinct().count() == edits.size()
            && workspace.getRights().readPolicy().canRead(table.name().dataset()));
    String lookupSql = renderLookup(table);
    List<AppliedEdit> appliedEdits = new ArrayList<>();
    for (RowEdit edit : edits) {
      try (QueryResult result =
          workspace.getEngine().execute(workspace.getQueryContext(), lookupSql, edit.key())) {
        List<TableScan> scans = result.getScans();
        appliedEdits.add(
            new AppliedEdit(
                edit, scans, edit.editor().apply(result.readAllRows().stream().findFirst())));
      }
    }
    List<List<@Nullable Object>> rows =
        appliedEdits.stream().flatMap(applied -> applied.result().stream()).toList();
    if (rows.isEmpty()) {
      // No write carries the schema that the statement was bound on.
      workspace.getReads().recordClientDefinitionRead(table);
    } else {
      workspace.addRows(table.toTarget(), stageRows(table, rows));
    }
    if (hotRows == null) {
      recordBaseReads(table, appliedEdits);
    } else {
      hotRows.addStatement(table, appliedEdits, /* hasWritten= */ !rows.isEmpty());
    }
    return rows.size();
  }

  /** Hashes decide most reads of written keys, where a condition would need the exact check. */
  void recordBaseReads(BoundTable table, List<AppliedEdit> edits) {
    for (AppliedEdit applied : edits) {
      if (applied.result().isPresent()) {
        workspace.getReads().recordKeyRead(table);
      } else {
        workspace.getReads().recordScans(applied.scans());
      }
    }
  }

  private static String renderLookup(BoundTable table) {
    TableSchema schema = table.schema();
    List<Column> keyColumns = schema.getKeyColumns();
    return "SELECT %s FROM %s WHERE %s"
        .formatted(
            SqlText.joinColumns(schema.columns(), column -> Identifiers.quote(column.name())),
            table.name().toSql(),
            IntStream.range(0, keyColumns.size())
                .mapToObj(i -> Identifiers.quote(keyColumns.get(i).name()) + " = $" + (i + 1))
                .collect(joining(" AND ")));
  }

  List<StagedFile> stageRows(BoundTable table, List<List<@Nullable Object>> rows) {
    List<String> names = table.schema().columns().stream().map(Column::name).toList();
    try {
      return stager.apply(
          table,
          MemoryRows.of(names, rows.stream().<@Nullable Object[]>map(List::toArray).toList()));
    } catch (InvalidInputException _) {
      throw UnsupportedRowException.create();
    }
  }
}
