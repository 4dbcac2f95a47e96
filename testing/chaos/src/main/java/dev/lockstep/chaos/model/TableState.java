package dev.lockstep.chaos.model;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.UnaryOperator;

/** The columns and rows of one table. */
public final class TableState {
  private final Table table;
  private final List<String> columns = new ArrayList<>(Row.COLUMNS);
  private final ListMultimap<Long, Row> rowsById = LinkedListMultimap.create();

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
        : Digest.summarizeRows(selectRows(filter).stream().filter(policy::matches));
  }

  List<Row> selectRows(Filter filter) {
    return getCandidateRows(filter).stream().filter(filter::matches).toList();
  }

  /** Returns a modifiable view, which for a single id holds no other row. */
  private Collection<Row> getCandidateRows(Filter filter) {
    return filter.equals(Filter.forValue(Filter.Column.ID, filter.min()))
        ? rowsById.get(filter.min())
        : rowsById.values();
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
      rowsById.put(row.id(), row);
      digest = digest.addRow(row);
      change.recordAddedRow(row);
    }
  }

  void deleteRows(Filter filter, TableChange change) {
    for (Row row : selectRows(filter)) {
      digest = digest.removeRow(row);
      change.recordRemovedRow(row);
    }
    getCandidateRows(filter).removeIf(filter::matches);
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
