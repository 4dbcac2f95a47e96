package dev.lockstep.chaos.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** The columns and rows of one table. */
public final class TableState {
  private final Table table;
  private final List<String> columns = new ArrayList<>(Row.COLUMNS);
  private final List<Row> rows = new ArrayList<>();

  /** Maintained incrementally, since the ledger is large and is read without a filter. */
  private Digest digest = Digest.EMPTY;

  TableState(Table table) {
    this.table = table;
  }

  public List<String> getColumns() {
    return List.copyOf(columns);
  }

  /** Summarizes the rows that match both {@code filter} and {@code policy}. */
  public Digest computeDigest(Filter filter, Filter policy) {
    return filter.equals(Filter.ALL) && policy.equals(Filter.ALL)
        ? digest
        : Digest.summarizeRows(rows.stream().filter(policy::matches).filter(filter::matches));
  }

  List<Row> selectRows(Filter filter) {
    return rows.stream().filter(filter::matches).toList();
  }

  void insertRows(List<Row> newRows, TableChange change) {
    for (Row row : newRows) {
      Filter key = Filter.forValue(Filter.Column.ID, row.id());
      List<Row> liveRows = table.hasLatestBy() ? selectRows(key) : List.of();
      if (!liveRows.isEmpty() && liveRows.getFirst().amount() > row.amount()) {
        // A late row changes nothing, but may cause the conflicts of one that does.
        for (Row unchanged : List.of(row, liveRows.getFirst())) {
          change.recordAddedRow(unchanged);
          change.recordRemovedRow(unchanged);
        }
        continue;
      }
      if (table.hasPrimaryKey()) {
        deleteRows(key, change);
      }
      rows.add(row);
      digest = digest.addRow(row);
      change.recordAddedRow(row);
    }
  }

  void deleteRows(Filter filter, TableChange change) {
    for (Row row : selectRows(filter)) {
      digest = digest.removeRow(row);
      change.recordRemovedRow(row);
    }
    rows.removeIf(filter::matches);
  }

  void updateRows(Filter filter, UnaryOperator<Row> update, TableChange change) {
    List<Row> updatedRows = selectRows(filter).stream().map(update).toList();
    deleteRows(filter, change);
    insertRows(updatedRows, change);
  }

  /** Adds a last column, after dropping any of the same name. */
  void addColumn(String name) {
    columns.remove(name);
    columns.add(name);
  }
}
