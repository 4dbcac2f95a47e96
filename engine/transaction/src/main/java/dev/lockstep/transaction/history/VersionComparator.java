package dev.lockstep.transaction.history;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.Cancellation;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.QueryEngine;
import dev.lockstep.query.QueryResult;
import dev.lockstep.transaction.history.RelationDiff.Kind;
import dev.lockstep.transaction.sql.TrustedQueries;
import dev.lockstep.transaction.workspace.DatasetRights;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the logical content of two versions, whose leases the caller holds. Compaction makes no
 * difference. Rows are compared on the columns of {@code after}. Blocking.
 */
public record VersionComparator(
    QueryEngine engine,
    Snapshot before,
    Snapshot after,
    AccessPolicy policy,
    Cancellation cancellation) {

  public VersionComparator(
      QueryEngine engine, Snapshot before, Snapshot after, AccessPolicy policy) {
    this(engine, before, after, policy, new Cancellation());
  }

  /** Returns the readable tables and views that differ, or only {@code name}, in name order. */
  public List<RelationDiff> compareRelations(@Nullable TableName name) {
    if (name != null) {
      DatasetRights.ofReader(policy).checkReadable(name.dataset());
    }
    Map<TableName, Relation> oldRelations = listUnsharedRelations(before, after);
    Map<TableName, Relation> newRelations = listUnsharedRelations(after, before);
    Stream<RelationDiff> tableDiffs =
        listPairs(oldRelations, newRelations, name).stream()
            .flatMap(pair -> compareTable(pair).stream());
    Stream<RelationDiff> viewDiffs =
        Stream.concat(oldRelations.keySet().stream(), newRelations.keySet().stream())
            .distinct()
            .filter(view -> name == null || view.equals(name))
            .flatMap(
                view -> compareView(view, oldRelations.get(view), newRelations.get(view)).stream());
    List<RelationDiff> diffs =
        Stream.concat(tableDiffs, viewDiffs)
            .sorted(Comparator.comparing(diff -> Identifiers.normalize(diff.name().toString())))
            .toList();
    // An empty result would report an unknown or renamed table as unchanged.
    if (name != null && diffs.isEmpty() && after.findRelation(name).isEmpty()) {
      throw new LockstepException(
          ErrorCode.TABLE_NOT_FOUND,
          "table %s does not exist at version %d".formatted(name, after.getVersion()));
    }
    return diffs;
  }

  /**
   * Returns up to {@code limit} added and {@code limit} removed rows of a table, in value order.
   *
   * @param rowListener gets each row before it is kept, and throws if the result is too large
   */
  public RowDiff compareRows(
      TableName name, int limit, Consumer<List<@Nullable Object>> rowListener) {
    DatasetRights.ofReader(policy).checkReadable(name.dataset());
    if (limit < 1) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "limit=%d is not positive".formatted(limit));
    }
    TablePair pair = findPair(name);
    try (InternalSession session = openSession()) {
      TablePair.Difference difference = pair.bindDifference(session);

      var added =
          readRows(
              session,
              pair.renderQuery(difference.addedRows()) + " LIMIT " + (limit + 1L),
              rowListener);
      var removed =
          readRows(
              session,
              pair.renderQuery(difference.removedRows()) + " LIMIT " + (limit + 1L),
              rowListener);
      return new RowDiff(
          pair.listDeclaredColumns(),
          added.stream().limit(limit).toList(),
          removed.stream().limit(limit).toList(),
          Math.max(added.size(), removed.size()) > limit);
    }
  }

  /** Receives the columns of a table, then all removed rows, and then all added rows. */
  public interface RowWriter {
    void writeColumns(List<Column> columns) throws IOException;

    void writeRow(boolean isAdded, List<@Nullable Object> row) throws IOException;
  }

  /** Like {@link #compareRows}, for any number of rows, of which the heap holds only one batch. */
  public void streamRows(TableName name, RowWriter writer) throws IOException {
    DatasetRights.ofReader(policy).checkReadable(name.dataset());
    TablePair pair = findPair(name);
    writer.writeColumns(pair.listDeclaredColumns());
    try (InternalSession session = openSession()) {
      TablePair.Difference difference = pair.bindDifference(session);
      for (boolean isAdded : List.of(false, true)) {
        String rows = isAdded ? difference.addedRows() : difference.removedRows();
        try (QueryResult result = session.query(pair.renderQuery(rows))) {
          for (var row = result.readRow(); row != null; row = result.readRow()) {
            writer.writeRow(isAdded, row);
          }
        }
      }
    }
  }

  private TablePair findPair(TableName name) {
    List<TablePair> pairs =
        listPairs(listUnsharedRelations(before, after), listUnsharedRelations(after, before), name);
    if (pairs.size() > 1) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "table %s was replaced by one with other columns; query each version instead"
              .formatted(name));
    }
    return pairs.isEmpty()
        ? new TablePair(before.getTable(name), after.getTable(name))
        : pairs.getFirst();
  }

  /** A name that both versions have stands for their two tables, even if one was renamed to it. */
  private List<TablePair> listPairs(
      Map<TableName, Relation> oldRelations,
      Map<TableName, Relation> newRelations,
      @Nullable TableName name) {
    if (name == null) {
      return pairTables(openTables(before, oldRelations), openTables(after, newRelations));
    }
    if (oldRelations.get(name) instanceof Relation.TableLink
        && newRelations.get(name) instanceof Relation.TableLink) {
      return pairTables(List.of(before.getTable(name)), List.of(after.getTable(name)));
    }
    return listPairs(oldRelations, newRelations, /* name= */ null).stream()
        .filter(pair -> pair.getLastState().getName().equals(name))
        .toList();
  }

  private static List<List<@Nullable Object>> readRows(
      InternalSession session, String query, Consumer<List<@Nullable Object>> rowListener) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    try (QueryResult result = session.query(query)) {
      for (var row = result.readRow(); row != null; row = result.readRow()) {
        rowListener.accept(row);
        rows.add(row);
      }
    }
    return rows;
  }

  /** Equal references are equal subtrees, so unchanged datasets and tables are never read. */
  private Map<TableName, Relation> listUnsharedRelations(Snapshot snapshot, Snapshot other) {
    Map<TableName, Relation> relations = new LinkedHashMap<>();
    for (Dataset dataset : snapshot.listDatasets()) {
      if (policy.canRead(Identifiers.normalize(dataset.name()))
          && !other.findDataset(dataset.name()).equals(Optional.of(dataset))) {
        for (Relation relation : snapshot.listRelations(dataset)) {
          TableName name = new TableName(dataset.name(), relation.name());
          if (!other.findRelation(name).equals(Optional.of(relation))) {
            relations.put(name, relation);
          }
        }
      }
    }
    return relations;
  }

  private static List<Table> openTables(Snapshot snapshot, Map<TableName, Relation> relations) {
    snapshot.prefetchTables(relations.keySet());
    return relations.keySet().stream().flatMap(name -> snapshot.findTable(name).stream()).toList();
  }

  /** Pairs by id, which follows a rename, and then by name, which follows a restore. */
  private static List<TablePair> pairTables(List<Table> oldTables, List<Table> newTables) {
    Map<Long, Table> oldTablesById = new LinkedHashMap<>();
    oldTables.forEach(table -> oldTablesById.put(table.getId(), table));
    List<TablePair> pairs = new ArrayList<>();
    Map<TableName, Table> createdTables = new HashMap<>();
    for (Table table : newTables) {
      Table previous = oldTablesById.remove(table.getId());
      if (previous == null) {
        createdTables.put(table.getName(), table);
      } else {
        pairs.add(new TablePair(previous, table));
      }
    }
    for (Table dropped : oldTablesById.values()) {
      Table created = createdTables.get(dropped.getName());
      boolean isReplaced = created != null && TablePair.areComparable(dropped, created);
      pairs.add(
          new TablePair(dropped, isReplaced ? createdTables.remove(dropped.getName()) : null));
    }
    createdTables.values().forEach(table -> pairs.add(new TablePair(null, table)));
    return pairs;
  }

  private Optional<RelationDiff> compareTable(TablePair pair) {
    TableName name = pair.getLastState().getName();
    Table oldTable = pair.before();
    Kind kind =
        oldTable == null ? Kind.CREATED : pair.after() == null ? Kind.DROPPED : Kind.CHANGED;
    TableName previousName =
        oldTable == null || oldTable.getName().equals(name) ? null : oldTable.getName();
    long addedCount = 0;
    long removedCount = 0;
    if (oldTable == null
        || kind == Kind.DROPPED
        || oldTable.getId() != pair.getLastState().getId()
        || oldTable.getContentVersion() != pair.getLastState().getContentVersion()) {
      try (InternalSession session = openSession()) {
        TablePair.Difference difference = pair.bindDifference(session);
        addedCount = TrustedQueries.countRows(session, difference.addedRows());
        removedCount = TrustedQueries.countRows(session, difference.removedRows());
      }
    }
    List<String> schemaChanges = pair.describeSchemaChanges();
    return kind == Kind.CHANGED
            && previousName == null
            && schemaChanges.isEmpty()
            && addedCount + removedCount == 0
        ? Optional.empty()
        : Optional.of(
            new RelationDiff(
                name, kind, false, previousName, schemaChanges, addedCount, removedCount));
  }

  private static Optional<RelationDiff> compareView(
      TableName name, @Nullable Relation oldRelation, @Nullable Relation newRelation) {
    boolean existed = oldRelation instanceof Relation.View;
    boolean exists = newRelation instanceof Relation.View;
    if (!existed && !exists) {
      return Optional.empty();
    }
    // DDL on its sources gives an old view a signature.
    if (newRelation instanceof Relation.View view && view.withSignature(null).equals(oldRelation)) {
      return Optional.empty();
    }
    Kind kind = !existed ? Kind.CREATED : exists ? Kind.CHANGED : Kind.DROPPED;
    return Optional.of(new RelationDiff(name, kind, true, null, List.of(), 0, 0));
  }

  private InternalSession openSession() {
    return engine.openReadSession(
        QueryContext.builder(after, policy).setCancellation(cancellation).build());
  }
}
