package dev.lockstep.differential.grammar;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The tables and views that exist at the current step of a history. */
final class Schema {
  private final Map<String, Table> tables = new LinkedHashMap<>();
  private final Map<String, Relation> views = new LinkedHashMap<>();

  void putTable(Table table) {
    tables.put(table.name(), table);
  }

  void removeTable(Table table) {
    tables.remove(table.name());
  }

  void putView(Relation view) {
    views.put(view.sql(), view);
  }

  /** Stops the use of all views, after DDL that may have removed a column that they read. */
  void clearViews() {
    views.clear();
  }

  int getViewCount() {
    return views.size();
  }

  List<Table> listTables() {
    return List.copyOf(tables.values());
  }

  /** Returns the tables and views that are small enough for any join. */
  List<Relation> listSmallRelations() {
    return Stream.concat(
            tables.values().stream().filter(table -> !table.isLarge()).map(Table::toRelation),
            views.values().stream())
        .toList();
  }
}
