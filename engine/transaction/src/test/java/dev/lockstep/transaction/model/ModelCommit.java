package dev.lockstep.transaction.model;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * The serial execution of one commit on a copy of the tables, with all that it read and changed.
 */
final class ModelCommit {
  record Read(Object table, Predicate<Map<Integer, Object>> condition) {}

  /** A row before its removal or after its insertion. */
  record RowImage(Object table, Map<Integer, Object> row) {}

  final SortedMap<String, ModelTable> tables = new TreeMap<>();
  final List<RowImage> changedRows = new ArrayList<>();
  final List<Read> reads = new ArrayList<>();

  /** Reads that the engine may record although the result does not depend on them. */
  final List<Read> permittedReads = new ArrayList<>();

  /** What must still hold in the latest version. */
  final List<Predicate<Map<String, ModelTable>>> requirements = new ArrayList<>();

  private final Map<String, ModelTable> baseTables;
  private final Set<String> redefinedNames = new HashSet<>();

  ModelCommit(Map<String, ModelTable> baseTables) {
    this.baseTables = baseTables;
    baseTables.forEach((name, table) -> tables.put(name, table.copyAs(table.identity)));
  }

  /** Returns a table whose rows the commit reads or writes. */
  ModelTable useTable(String name) {
    requireTable(
        name,
        (base, latest) -> base.incompatibleAlterationCount == latest.incompatibleAlterationCount);
    return tables.get(name);
  }

  ModelTable alterTable(String name, boolean isCompatible) {
    requireTable(name, (base, latest) -> base.alterationCount == latest.alterationCount);
    ModelTable table = tables.get(name);
    table.alterationCount++;
    table.incompatibleAlterationCount += isCompatible ? 0 : 1;
    return table;
  }

  ModelTable removeTable(String name) {
    requireTable(name, (_, _) -> true);
    redefinedNames.add(name);
    return tables.remove(name);
  }

  void dropTable(String name) {
    reads.add(new Read(useTable(name).identity, _ -> true));
    removeTable(name);
  }

  void addTable(String name, ModelTable table) {
    if (redefinedNames.add(name)) {
      requirements.add(latest -> !latest.containsKey(name));
    }
    tables.put(name, table);
  }

  private void requireTable(String name, BiPredicate<ModelTable, ModelTable> isCompatible) {
    Object identity = tables.get(name).identity;
    baseTables.forEach(
        (baseName, base) -> {
          if (base.identity.equals(identity)) {
            requirements.add(
                latest ->
                    latest.containsKey(baseName)
                        && latest.get(baseName).identity.equals(identity)
                        && isCompatible.test(base, latest.get(baseName)));
          }
        });
  }

  /** Reads and removes the rows that match {@code condition}, and returns them. */
  List<Map<Integer, Object>> removeRows(
      ModelTable table, Predicate<Map<Integer, Object>> condition) {
    reads.add(new Read(table.identity, condition));
    List<Map<Integer, Object>> removed = table.rows.stream().filter(condition).toList();
    removed.forEach(row -> changedRows.add(new RowImage(table.identity, row)));
    table.rows.removeIf(condition);
    return removed;
  }

  /** Appends or upserts {@code rows}, of which the last one of each key counts. */
  void putRows(ModelTable table, List<Map<Integer, Object>> rows) {
    List<Map<Integer, Object>> distinctRows = new ArrayList<>();
    for (Map<Integer, Object> row : rows) {
      distinctRows.removeIf(table.matchKey(row));
      distinctRows.add(row);
    }
    for (Map<Integer, Object> row : distinctRows) {
      removeRows(table, table.matchKey(row));
      table.rows.add(row);
      changedRows.add(new RowImage(table.identity, row));
    }
  }

  boolean changesAnyOf(List<Read> otherReads) {
    return changedRows.stream()
        .anyMatch(
            image ->
                otherReads.stream()
                    .anyMatch(
                        read ->
                            read.table().equals(image.table())
                                && read.condition().test(image.row())));
  }
}
