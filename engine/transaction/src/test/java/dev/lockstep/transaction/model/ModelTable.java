package dev.lockstep.transaction.model;

import dev.lockstep.format.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A table as a plain list of rows. A row maps columns' identities to values, and omits NULLs. */
final class ModelTable {
  /** {@code identity} survives renames and widening. */
  record ModelColumn(int identity, String name, ColumnType type) {}

  final Object identity;
  final int keyColumnCount;
  final List<ModelColumn> columns;
  final List<Map<Integer, Object>> rows = new ArrayList<>();
  int alterationCount;
  int incompatibleAlterationCount;

  ModelTable(Object identity, List<ModelColumn> columns, int keyColumnCount) {
    this.identity = identity;
    this.columns = new ArrayList<>(columns);
    this.keyColumnCount = keyColumnCount;
  }

  ModelTable copyAs(Object newIdentity) {
    ModelTable copy = new ModelTable(newIdentity, columns, keyColumnCount);
    copy.rows.addAll(rows);
    copy.alterationCount = alterationCount;
    copy.incompatibleAlterationCount = incompatibleAlterationCount;
    return copy;
  }

  List<ModelColumn> getKeyColumns() {
    return List.copyOf(columns.subList(0, keyColumnCount));
  }

  List<ModelColumn> getOtherColumns() {
    return List.copyOf(columns.subList(keyColumnCount, columns.size()));
  }

  /** Matches the rows with the key of {@code row}, and none if the table has no key. */
  Predicate<Map<Integer, Object>> matchKey(Map<Integer, Object> row) {
    List<Integer> key = getKeyColumns().stream().map(ModelColumn::identity).toList();
    return other ->
        !key.isEmpty()
            && key.stream()
                .allMatch(id -> AwkwardValues.compareValues(row.get(id), other.get(id)) == 0);
  }

  List<List<String>> formatRows(Predicate<Map<Integer, Object>> condition) {
    return rows.stream()
        .filter(condition)
        .map(
            row ->
                columns.stream()
                    .map(c -> AwkwardValues.formatValue(row.get(c.identity())))
                    .toList())
        .toList();
  }
}
