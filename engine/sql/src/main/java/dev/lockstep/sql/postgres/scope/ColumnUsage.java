package dev.lockstep.sql.postgres.scope;

import com.google.common.base.Ascii;
import dev.lockstep.sql.postgres.parser.Cursor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What one pass over a statement finds out too late about the columns that its FROM items must
 * provide. A later pass applies it.
 *
 * <p>A <em>hidden column</em> follows the columns of a FROM item, and no star or row shows it.
 */
public final class ColumnUsage {
  private final Set<String> references = new HashSet<>();
  private final Set<List<String>> assumedUnusedColumns = new HashSet<>();
  private final Set<String> requestedMarkers = new HashSet<>();
  private final Set<Relation> renamedTables = new HashSet<>();
  private final Set<Relation> storedRelations = new HashSet<>();
  private final Map<String, Relation> relationsByRowSql = new HashMap<>();
  private Set<String> markedRelations = Set.of();
  private boolean hasRowColumns;
  private boolean isScaleRequested;
  private boolean tracksScales;
  private boolean omitsScales;
  private boolean hasImplicitColumns;
  private boolean isMaxLengthRequested;
  private boolean tracksMaxLengths;

  /** Records syntax that reads columns without naming them, and so would read the hidden ones. */
  public void markImplicitColumns() {
    hasImplicitColumns = true;
  }

  /**
   * Asks for the {@link Scales} of all keys of the statement. Returns false if it can have none.
   */
  public boolean requestScales() {
    isScaleRequested = true;
    return !omitsScales;
  }

  public boolean tracksScales() {
    return tracksScales;
  }

  /** Asks for the lengths of the {@code varchar(n)} columns of all tables and views. */
  public void requestMaxLengths() {
    isMaxLengthRequested = true;
  }

  public boolean tracksMaxLengths() {
    return tracksMaxLengths;
  }

  /** Asks for a hidden column that is NULL only where an outer join has found no match. */
  public void requestMatchMarker(String relationName) {
    requestedMarkers.add(relationName);
  }

  public boolean needsMatchMarker(String relationName) {
    return markedRelations.contains(relationName);
  }

  /** Records a table or view that has a list of column aliases. */
  public void addRenamedTable(Relation relation) {
    renamedTables.add(relation);
  }

  public boolean isRenamedTable(Relation relation) {
    return renamedTables.contains(relation);
  }

  /** Records a table or view, whose columns DDL can change. */
  public void addStoredRelation(Relation relation) {
    storedRelations.add(relation);
  }

  public void addWholeRow(String sql, Relation relation) {
    relationsByRowSql.put(sql, relation);
  }

  /** Returns whether a whole row so far can have the columns of the target {@code tablePath}. */
  public boolean mayHaveTargetRow(List<String> tablePath, String visibleName) {
    boolean isSource =
        storedRelations.stream().anyMatch(relation -> relation.tablePath().equals(tablePath));
    return relationsByRowSql.values().stream()
        .anyMatch(relation -> isSource || relation.name().equals(visibleName));
  }

  /** Returns the table or view of the last whole row that has {@code rowSql}. */
  public Optional<Relation> findStoredRelation(String rowSql) {
    return Optional.ofNullable(relationsByRowSql.get(rowSql)).filter(storedRelations::contains);
  }

  /** Records a VALUES list with a row as an item, which any column name can then refer to. */
  public void markRowColumns() {
    hasRowColumns = true;
  }

  public boolean hasRowColumns() {
    return hasRowColumns;
  }

  public boolean mayHaveWholeRow(String sql) {
    return hasRowColumns || relationsByRowSql.keySet().stream().anyMatch(sql::contains);
  }

  /** Records a use of a column or a whole row. {@code sql} is its quoted name or path. */
  public void addReference(String sql) {
    references.add(Ascii.toLowerCase(sql));
  }

  /** Returns whether the statement reads {@code column} of the FROM item {@code relationName}. */
  public boolean isUsed(String relationName, String column) {
    List<String> path = List.of(relationName, column);
    if (isReferenced(path)) {
      return true;
    }
    assumedUnusedColumns.add(path);
    return false;
  }

  private boolean isReferenced(List<String> path) {
    return hasImplicitColumns
        || references.contains(Ascii.toLowerCase(Cursor.quotePath(path)))
        || path.stream()
            .anyMatch(name -> references.contains(Ascii.toLowerCase(Cursor.quoteName(name))));
  }

  /** Applies the findings of a pass, and returns whether they change its translation. */
  public boolean applyFindings() {
    boolean hasChange = assumedUnusedColumns.removeIf(this::isReferenced);
    hasChange |= tracksMaxLengths != isMaxLengthRequested;
    tracksMaxLengths = isMaxLengthRequested;
    if (!hasImplicitColumns) {
      hasChange |= tracksScales != isScaleRequested || !markedRelations.equals(requestedMarkers);
      tracksScales = isScaleRequested;
      markedRelations = Set.copyOf(requestedMarkers);
    } else {
      hasChange |= omitsScales != isScaleRequested;
      omitsScales = isScaleRequested;
    }
    return hasChange;
  }
}
