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
import dev.lockstep.query.sql.filter.FilterSql;
import dev.lockstep.transaction.sql.SqlText;
import dev.lockstep.transaction.sql.TrustedQueries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Checks the read of one table against the entries that later commits added to it.
 *
 * <p>The first commit that conflicts either added a row that the read covers, which its files show,
 * or removed one. No earlier commit touched that row, so it is still as it was at the validated
 * version. One scan of that version therefore suffices, however many commits followed.
 *
 * <p>Each statement has one of the {@link ConditionGroups}, and its own session, which releases its
 * scans.
 */
final class TableCheck {

  /** How the commit of {@code version} conflicts. */
  record Conflict(long version, String description) {}

  /** Binds the relation of a statement in its session. */
  private interface Relation extends Function<InternalSession, String> {}

  private final Supplier<InternalSession> sessions;
  private final TableSchema schema;
  private final List<List<RowPredicate>> predicateGroups;

  /** The commit can have widened them, and written keys that the published types cannot hold. */
  private final List<Column> ownKeyColumns;

  private final List<FileEntry> ownKeyFiles = new ArrayList<>();
  private final List<FileEntry> laterRows = new ArrayList<>();
  private final List<FileEntry> laterTombstones = new ArrayList<>();

  /** Upserts and equality deletes, by the columns on which they remove older rows. */
  private final Map<List<Column>, List<FileEntry>> laterRemovals = new LinkedHashMap<>();

  TableCheck(
      Supplier<InternalSession> sessions,
      TableSchema currentSchema,
      TableRead read,
      ChangeSet changeSet,
      List<FileEntry> laterEntries) {
    this.sessions = sessions;
    this.schema = addPendingColumns(currentSchema, read.predicates());
    this.predicateGroups = ConditionGroups.splitConditions(read.predicates(), this::countJoins);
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
    laterTombstones.sort(Comparator.comparingLong(FileEntry::sequence));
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
                session ->
                    keepOwnKeys(session, session.bindFiles(schema.getKeyColumns(), keyWrites)),
                "changed",
                true);
    return keyConflict.or(() -> findInGroups(this::findAddedRow));
  }

  private Optional<Conflict> findAddedRow(List<RowPredicate> predicates) {
    Filter filter = getUnionFilter(predicates);
    List<FileEntry> candidates =
        laterRows.stream().filter(entry -> entry.content().mayMatch(filter)).toList();
    return candidates.isEmpty()
        ? Optional.empty()
        : findConflict(
            session ->
                keepMatchingRows(
                    session, session.bindFiles(schema.columns(), candidates), predicates),
            "added",
            false);
  }

  boolean mayHaveRemovedRows() {
    return !laterTombstones.isEmpty() || (!predicateGroups.isEmpty() && !laterRemovals.isEmpty());
  }

  /**
   * Looks for a row of {@code validatedTable} that the read covers and a later commit removed. Only
   * the earliest match is a conflict for certain: the row may be gone before the others.
   */
  Optional<Conflict> findRemovedRow(Table validatedTable) {
    List<Optional<Conflict>> matches = new ArrayList<>();
    laterRemovals.forEach(
        (columns, entries) ->
            matches.add(
                findInGroups(group -> findEqualRow(validatedTable, group, columns, entries))));
    if (!laterTombstones.isEmpty()) {
      List<List<FileEntry>> tombstoneGroups =
          ConditionGroups.splitConditions(
              laterTombstones, entry -> FilterSql.countJoins(getPredicate(entry)));
      if (!ownKeyFiles.isEmpty()) {
        Filter keyFilter = getBoundsFilter(ownKeyFiles, schema.getKeyColumns());
        matches.add(
            findDeletedRow(
                tombstoneGroups,
                (session, filter) ->
                    keepOwnKeys(
                        session,
                        bindLiveRows(
                            session, validatedTable, Filter.and(List.of(keyFilter, filter)))),
                true));
      }
      matches.add(
          findInGroups(
              group ->
                  findDeletedRow(
                      tombstoneGroups,
                      (session, filter) -> bindReadRows(session, validatedTable, group, filter),
                      false)));
    }
    return findEarliest(matches);
  }

  private Optional<Conflict> findInGroups(Function<List<RowPredicate>, Optional<Conflict>> check) {
    return findEarliest(predicateGroups.stream().map(check).toList());
  }

  private static Optional<Conflict> findEarliest(List<Optional<Conflict>> matches) {
    return matches.stream()
        .flatMap(Optional::stream)
        .min(Comparator.comparingLong(Conflict::version));
  }

  private Optional<Conflict> findEqualRow(
      Table table, List<RowPredicate> predicates, List<Column> columns, List<FileEntry> entries) {
    return findConflict(
        session ->
            SqlText.renderSemiJoin(
                session.bindFiles(columns, entries),
                bindReadRows(session, table, predicates, getBoundsFilter(entries, columns)),
                columns),
        "replaced or deleted",
        false);
  }

  /**
   * Finds the earliest tombstone that matches a covered row, by bisection of {@code groups}.
   *
   * @param coveredRows binds at least those covered rows that satisfy a filter
   */
  private Optional<Conflict> findDeletedRow(
      List<List<FileEntry>> groups,
      BiFunction<InternalSession, Filter, String> coveredRows,
      boolean isOwnKey) {
    Filter filter =
        getUnionFilter(
            groups.stream().flatMap(List::stream).map(TableCheck::getPredicate).toList());
    Relation candidates = session -> coveredRows.apply(session, filter);
    if (groups.size() == 1) {
      return findConflict(
          session -> keepDeletedRows(session, candidates.apply(session), groups.getFirst()),
          "deleted",
          isOwnKey);
    }
    // The scan applies the filter, so one statement usually rules out all groups.
    if (!hasRows(candidates)) {
      return Optional.empty();
    }
    int middle = groups.size() / 2;
    return findDeletedRow(groups.subList(0, middle), coveredRows, isOwnKey)
        .or(() -> findDeletedRow(groups.subList(middle, groups.size()), coveredRows, isOwnKey));
  }

  private boolean hasRows(Relation rows) {
    try (InternalSession session = sessions.get()) {
      return TrustedQueries.findFirstRow(session, "SELECT 1 FROM " + rows.apply(session))
          .isPresent();
    }
  }

  private static String keepDeletedRows(
      InternalSession session, String rows, List<FileEntry> tombstones) {
    String firstTombstone =
        tombstones.stream()
            .map(
                entry ->
                    "WHEN %s THEN %d"
                        .formatted(session.renderPredicate(getPredicate(entry)), entry.sequence()))
            .collect(joining(" ", "CASE ", " END"));
    return "(FROM (SELECT *, %s AS %s FROM %s) WHERE %s IS NOT NULL)"
        .formatted(firstTombstone, SEQUENCE_COLUMN, rows, SEQUENCE_COLUMN);
  }

  /** Binds live rows that match {@code predicates}, at least those that satisfy {@code filter}. */
  private String bindReadRows(
      InternalSession session, Table table, List<RowPredicate> predicates, Filter filter) {
    Filter scanFilter = Filter.and(List.of(getUnionFilter(predicates), filter));
    return keepMatchingRows(session, bindLiveRows(session, table, scanFilter), predicates);
  }

  /** Binds the rows of an older version with the columns of the current schema. */
  private String bindLiveRows(InternalSession session, Table table, Filter filter) {
    List<Integer> oldColumnIds = table.getSchema().getColumnIds();
    return "(%s FROM %s)"
        .formatted(
            SqlText.renderProjection(schema.columns(), oldColumnIds),
            session.bindTable(table, filter.restrictTo(oldColumnIds)));
  }

  private String keepOwnKeys(InternalSession session, String rows) {
    return SqlText.renderSemiJoin(
        rows, session.bindFiles(ownKeyColumns, ownKeyFiles), ownKeyColumns);
  }

  private String keepMatchingRows(
      InternalSession session, String rows, List<RowPredicate> predicates) {
    return predicates.stream()
        .map(predicate -> renderMatch(session, predicate))
        .collect(joining(" OR ", "(FROM " + rows + " AS candidate WHERE ", ")"));
  }

  private String renderMatch(InternalSession session, RowPredicate predicate) {
    String condition = session.renderPredicate(predicate);
    List<String> casts = listCasts(predicate);
    return casts.isEmpty()
        ? condition
        : "(SELECT %s FROM (SELECT %s))".formatted(condition, String.join(", ", casts));
  }

  private int countJoins(RowPredicate predicate) {
    return FilterSql.countJoins(predicate)
        + (listCasts(predicate).isEmpty() ? 0 : FilterSql.JOINS_PER_SUBQUERY);
  }

  /** The commit can have widened a column, and SQL such as {@code v * 10} depends on the type. */
  private List<String> listCasts(RowPredicate predicate) {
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
    return casts;
  }

  /**
   * Describes the earliest of {@code rows}, which carry the sequence of the conflicting entry. Only
   * a key that the commit writes is named, because its writer may lack the right to read others.
   */
  private Optional<Conflict> findConflict(Relation rows, String verb, boolean isOwnKey) {
    String key = isOwnKey ? SqlText.renderDescription(schema.getKeyColumns()) : "NULL";
    try (InternalSession session = sessions.get()) {
      return TrustedQueries.findFirstRow(
              session,
              "SELECT %s, %s FROM %s ORDER BY 1"
                  .formatted(SEQUENCE_COLUMN, key, rows.apply(session)))
          .map(
              row ->
                  new Conflict(
                      Sequences.getVersion(((Number) requireNonNull(row.get(0))).longValue()),
                      verb + " " + (isOwnKey ? "key (" + row.get(1) + ")" : READ_ROW)));
    }
  }

  private static Filter getUnionFilter(List<RowPredicate> predicates) {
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
