package dev.lockstep.differential.grammar;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The tables and views that exist at the current step of a history. */
final class Schema {
  private final Map<String, Table> tables = new LinkedHashMap<>();
  private final Map<String, Relation> views = new LinkedHashMap<>();

  private boolean hasNaturalView;

  void putTable(Table table) {
    tables.put(table.name(), table);
  }

  void removeTable(Table table) {
    tables.remove(table.name());
  }

  void putView(Relation view, String definition) {
    views.put(view.sql(), view);
    hasNaturalView |= definition.contains(" NATURAL ");
  }

  /** Returns whether a new column could become a join key of a view, which is then refused. */
  boolean hasNaturalView() {
    return hasNaturalView;
  }

  /** Stops the use of all views, after DDL that may have removed a column that they read. */
  void clearViews() {
    views.clear();
    hasNaturalView = false;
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
