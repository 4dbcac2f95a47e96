package dev.lockstep.transaction.conflict;

import static dev.lockstep.format.change.ConflictProof.READ_ROW;
import static dev.lockstep.query.InternalSession.SEQUENCE_COLUMN;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.change.TableRead;
import dev.lockstep.format.filter.Bounds;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.EntryContent;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Sequences;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.transaction.sql.SqlText;
import dev.lockstep.transaction.sql.TrustedQueries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Checks the read of one table against the entries that later commits added to it.
 *
 * <p>The first commit that conflicts either added a row that the read covers, which its files show,
 * or removed one. No earlier commit touched that row, so it is still as it was at the validated
 * version. One scan of that version therefore suffices, however many commits followed.
 */
final class TableCheck {

  /** How the commit of {@code version} conflicts. */
  record Conflict(long version, String description) {}

  private final InternalSession session;
  private final TableSchema schema;
  private final List<RowPredicate> predicates;

  /** The commit can have widened them, and written keys that the published types cannot hold. */
  private final List<Column> ownKeyColumns;

  private final List<FileEntry> ownKeyFiles = new ArrayList<>();
  private final List<FileEntry> laterRows = new ArrayList<>();
  private final List<FileEntry> laterTombstones = new ArrayList<>();

  /** Upserts and equality deletes, by the columns on which they remove older rows. */
  private final Map<List<Column>, List<FileEntry>> laterRemovals = new LinkedHashMap<>();

  TableCheck(
      InternalSession session,
      TableSchema currentSchema,
      TableRead read,
      ChangeSet changeSet,
      List<FileEntry> laterEntries) {
    this.session = session;
    this.predicates = read.predicates();
    this.schema = addPendingColumns(currentSchema, predicates);
    long tableId = read.target().tableId();
    this.ownKeyColumns = findLastSchema(changeSet, tableId).orElse(schema).getKeyColumns();
    if (read.readsWrittenKeys() && schema.hasPrimaryKey()) {
      changeSet.listWrites(tableId).stream()
          .flatMap(write -> write.contents().stream())
          .filter(content -> content.findFile().isPresent())
          .forEach(content -> ownKeyFiles.add(new FileEntry(0, 0, 0, 0, content)));
    }
    for (FileEntry entry : laterEntries) {
      switch (entry.content()) {
        case EntryContent.Rows _ -> {
          laterRows.add(entry);
          addRemoval(schema.primaryKey(), entry);
        }
        case EntryContent.EqualityDelete(var file) ->
            addRemoval(schema.hasPrimaryKey() ? schema.primaryKey() : file.columnIds(), entry);
        case EntryContent.PredicateDelete _ -> laterTombstones.add(entry);
      }
    }
  }

  private static Optional<TableSchema> findLastSchema(ChangeSet changeSet, long tableId) {
    for (Change change : changeSet.changes().reversed()) {
      if (change instanceof Change.AlterTable(var target, var altered)
          && target.tableId() == tableId) {
        return Optional.of(altered);
      }
    }
    return Optional.empty();
  }

  private void addRemoval(List<Integer> columnIds, FileEntry entry) {
    if (!columnIds.isEmpty()) {
      List<Column> columns = columnIds.stream().map(schema::getColumn).toList();
      laterRemovals.computeIfAbsent(columns, _ -> new ArrayList<>()).add(entry);
    }
  }

  /** Adds the columns that the commit itself creates and reads. They are NULL in all other rows. */
  private static TableSchema addPendingColumns(TableSchema schema, List<RowPredicate> predicates) {
    Map<Integer, Column> columns = new LinkedHashMap<>();
    schema.columns().forEach(column -> columns.put(column.id(), column));
    for (RowPredicate predicate : predicates) {
      predicate
          .columnTypes()
          .forEach((id, type) -> columns.putIfAbsent(id, new Column(id, "\0" + id, type, true)));
    }
    return schema.evolve(List.copyOf(columns.values()), schema.clustering());
  }

  /** Looks for a later write of one of the commit's keys, or of a row that a predicate matches. */
  Optional<Conflict> findConflictInFiles() {
    List<FileEntry> keyWrites = laterRemovals.get(schema.getKeyColumns());
    Optional<Conflict> keyConflict =
        keyWrites == null || ownKeyFiles.isEmpty()
            ? Optional.empty()
            : findConflict(
                keepOwnKeys(session.bindFiles(schema.getKeyColumns(), keyWrites)), "changed", true);
    List<FileEntry> candidates =
        laterRows.stream().filter(entry -> entry.content().mayMatch(getPredicateFilter())).toList();
    return keyConflict.isPresent() || candidates.isEmpty()
        ? keyConflict
        : findConflict(
            keepMatchingRows(session.bindFiles(schema.columns(), candidates)), "added", false);
  }

  boolean mayHaveRemovedRows() {
    return !laterTombstones.isEmpty() || (!predicates.isEmpty() && !laterRemovals.isEmpty());
  }

  /**
   * Looks for a row of {@code validatedTable} that the read covers and a later commit removed. Only
   * the earliest match is a conflict for certain: the row may be gone before the others.
   */
  Optional<Conflict> findRemovedRow(Table validatedTable) {
    List<Optional<Conflict>> matches = new ArrayList<>();
    if (!predicates.isEmpty()) {
      laterRemovals.forEach(
          (columns, entries) -> matches.add(findEqualRow(validatedTable, columns, entries)));
    }
    if (!laterTombstones.isEmpty() && !ownKeyFiles.isEmpty()) {
      Filter keyFilter = getBoundsFilter(ownKeyFiles, schema.getKeyColumns());
      matches.add(findDeletedRow(keepOwnKeys(bindDeletableRows(validatedTable, keyFilter)), true));
    }
    if (!laterTombstones.isEmpty() && !predicates.isEmpty()) {
      matches.add(
          findDeletedRow(
              keepMatchingRows(bindDeletableRows(validatedTable, getPredicateFilter())), false));
    }
    return matches.stream()
        .flatMap(Optional::stream)
        .min(Comparator.comparingLong(Conflict::version));
  }

  private Optional<Conflict> findEqualRow(
      Table table, List<Column> columns, List<FileEntry> entries) {
    Filter filter = Filter.and(List.of(getPredicateFilter(), getBoundsFilter(entries, columns)));
    return findConflict(
        SqlText.renderSemiJoin(
            session.bindFiles(columns, entries),
            keepMatchingRows(bindLiveRows(table, filter)),
            columns),
        "replaced or deleted",
        false);
  }

  private String bindDeletableRows(Table table, Filter filter) {
    Filter tombstoneFilter =
        Filter.or(laterTombstones.stream().map(entry -> getPredicate(entry).filter()).toList());
    return bindLiveRows(table, Filter.and(List.of(filter, tombstoneFilter)));
  }

  private Optional<Conflict> findDeletedRow(String rows, boolean isOwnKey) {
    String firstTombstone =
        laterTombstones.stream()
            .map(
                entry ->
                    "WHEN %s THEN %d"
                        .formatted(session.renderPredicate(getPredicate(entry)), entry.sequence()))
            .collect(joining(" ", "CASE ", " END"));
    return findConflict(
        "(FROM (SELECT *, %s AS %s FROM %s) WHERE %s IS NOT NULL)"
            .formatted(firstTombstone, SEQUENCE_COLUMN, rows, SEQUENCE_COLUMN),
        "deleted",
        isOwnKey);
  }

  /** Binds the rows of an older version with the columns of the current schema. */
  private String bindLiveRows(Table table, Filter filter) {
    List<Integer> oldColumnIds = table.getSchema().getColumnIds();
    return "(%s FROM %s)"
        .formatted(
            SqlText.renderProjection(schema.columns(), oldColumnIds),
            session.bindTable(table, filter.restrictTo(oldColumnIds)));
  }

  private String keepOwnKeys(String rows) {
    return SqlText.renderSemiJoin(
        rows, session.bindFiles(ownKeyColumns, ownKeyFiles), ownKeyColumns);
  }

  private String keepMatchingRows(String rows) {
    return predicates.stream()
        .map(this::renderMatch)
        .collect(joining(" OR ", "(FROM " + rows + " AS candidate WHERE ", ")"));
  }

  /** The commit can have widened a column, and SQL such as {@code v * 10} depends on the type. */
  private String renderMatch(RowPredicate predicate) {
    String condition = session.renderPredicate(predicate);
    List<String> casts = new ArrayList<>();
    predicate
        .columnTypes()
        .forEach(
            (id, type) -> {
              Column column = schema.getColumn(id);
              if (!column.type().equals(type) && column.type().canWidenTo(type)) {
                casts.add(
                    "CAST(candidate.%1$s AS %2$s) AS %1$s"
                        .formatted(column.getPhysicalName(), type));
              }
            });
    return casts.isEmpty()
        ? condition
        : "(SELECT %s FROM (SELECT %s))".formatted(condition, String.join(", ", casts));
  }

  /**
   * Describes the earliest of {@code rows}, which carry the sequence of the conflicting entry. Only
   * a key that the commit writes is named, because its writer may lack the right to read others.
   */
  private Optional<Conflict> findConflict(String rows, String verb, boolean isOwnKey) {
    String key = isOwnKey ? SqlText.renderDescription(schema.getKeyColumns()) : "NULL";
    return TrustedQueries.findFirstRow(
            session, "SELECT %s, %s FROM %s ORDER BY 1".formatted(SEQUENCE_COLUMN, key, rows))
        .map(
            row ->
                new Conflict(
                    Sequences.getVersion(((Number) requireNonNull(row.get(0))).longValue()),
                    verb + " " + (isOwnKey ? "key (" + row.get(1) + ")" : READ_ROW)));
  }

  private Filter getPredicateFilter() {
    return Filter.or(predicates.stream().map(RowPredicate::filter).toList());
  }

  private static Filter getBoundsFilter(List<FileEntry> entries, List<Column> columns) {
    return entries.stream()
        .map(entry -> entry.content().getBounds())
        .reduce(Bounds::union)
        .orElseThrow()
        .toFilter(columns.stream().map(Column::id).toList());
  }

  private static RowPredicate getPredicate(FileEntry tombstone) {
    return ((EntryContent.PredicateDelete) tombstone.content()).predicate();
  }
}
