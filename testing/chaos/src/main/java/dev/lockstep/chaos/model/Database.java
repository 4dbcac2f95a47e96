package dev.lockstep.chaos.model;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.lockstep.chaos.model.Operation.AddColumn;
import dev.lockstep.chaos.model.Operation.Copy;
import dev.lockstep.chaos.model.Operation.CreateTable;
import dev.lockstep.chaos.model.Operation.Delete;
import dev.lockstep.chaos.model.Operation.Import;
import dev.lockstep.chaos.model.Operation.Increment;
import dev.lockstep.chaos.model.Operation.Insert;
import dev.lockstep.chaos.model.Operation.InsertRange;
import dev.lockstep.chaos.model.Operation.Overwrite;
import dev.lockstep.chaos.model.Operation.ReplaceColumn;
import dev.lockstep.chaos.model.Operation.ReplaceTable;
import dev.lockstep.chaos.model.TableChange.SchemaChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The reference model: a database that executes one commit at a time. */
public final class Database {
  private final Map<Table, TableState> tables = new HashMap<>();

  public Optional<TableState> findTable(Table table) {
    return Optional.ofNullable(tables.get(table));
  }

  /** Executes the operations in order, and returns their effects. */
  @CanIgnoreReturnValue
  public Map<Table, TableChange> applyCommit(Commit commit) {
    Map<Table, TableChange> changes = new HashMap<>();
    for (Operation operation : commit.operations()) {
      applyOperation(operation, changes.computeIfAbsent(operation.table(), _ -> new TableChange()));
    }
    return changes;
  }

  private void applyOperation(Operation operation, TableChange change) {
    TableState state = getOrCreateTable(operation.table());
    switch (operation) {
      case CreateTable _ -> {}
      case Insert(_, List<Row> rows) -> state.insertRows(rows, change);
      case Import(_, _, List<Row> rows) -> state.insertRows(rows, change);
      case InsertRange range -> state.insertRows(range.listRows(), change);
      case Overwrite(_, Filter filter, List<Row> rows) -> {
        state.deleteRows(filter, change);
        state.insertRows(rows, change);
      }
      case Delete(_, Filter filter) -> state.deleteRows(filter, change);
      case Increment(_, Filter filter, long delta) ->
          state.updateRows(
              filter,
              row -> new Row(row.id(), row.bucket(), row.amount() + delta, row.note()),
              change);
      case Copy(_, Scan source) ->
          state.insertRows(getOrCreateTable(source.table()).selectRows(source.filter()), change);
      case AddColumn(_, String name) -> {
        state.addColumn(name);
        change.recordSchemaChange(SchemaChange.COMPATIBLE);
      }
      case ReplaceColumn _ -> {
        state.addColumn("note");
        state.updateRows(
            Filter.ALL, row -> new Row(row.id(), row.bucket(), row.amount(), null), change);
        change.recordSchemaChange(SchemaChange.INCOMPATIBLE);
      }
      case ReplaceTable(Table table) -> {
        state.deleteRows(Filter.ALL, change);
        tables.put(table, new TableState(table));
        change.recordSchemaChange(SchemaChange.INCOMPATIBLE);
      }
    }
  }

  private TableState getOrCreateTable(Table table) {
    return tables.computeIfAbsent(table, _ -> new TableState(table));
  }
}
