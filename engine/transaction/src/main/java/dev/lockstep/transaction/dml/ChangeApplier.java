package dev.lockstep.transaction.dml;

import static dev.lockstep.transaction.dml.ChangeQuery.ADDS_ROW;
import static dev.lockstep.transaction.dml.ChangeQuery.REMOVES_ROW;
import static dev.lockstep.transaction.sql.SqlText.joinColumns;
import static dev.lockstep.transaction.sql.SqlText.listPhysicalNames;
import static java.util.stream.Collectors.joining;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.LeafColumns;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.sql.NestedSql;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.TableSession;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.List;
import java.util.Optional;

/** Checks the result of a {@link ChangeQuery} against the table's constraints, and stages it. */
final class ChangeApplier {
  private static final String CHANGES = "lockstep_changes";

  private final Workspace workspace;
  private final TableSession session;
  private final BoundTable table;
  private final List<Column> identityColumns;
  private final String removedRows;
  private final String addedRows;
  private final long removalCount;
  private final long additionCount;

  /** Runs {@code changeRelation} once, so that volatile expressions have one value. */
  ChangeApplier(Workspace workspace, TableSession session, String changeRelation) {
    this.workspace = workspace;
    this.session = session;
    this.table = session.getTable();
    this.identityColumns = LeafColumns.listLeaves(table.getIdentityColumns());
    this.removedRows =
        "(SELECT %s FROM %s WHERE %s)"
            .formatted(
                NestedSql.renderLeaves(table.getIdentityColumns(), ChangeQuery::getOldName),
                CHANGES,
                REMOVES_ROW);
    this.addedRows =
        "(SELECT %s FROM %s WHERE %s)"
            .formatted(
                NestedSql.renderLeaves(table.schema().declaredColumns(), Column::getPhysicalName),
                CHANGES,
                ADDS_ROW);
    session.createTypedTable(CHANGES, ChangeQuery.getColumnTypes(table), changeRelation);
    this.removalCount = session.countRows(removedRows);
    this.additionCount = session.countRows(addedRows);
  }

  /** Applies a DELETE, in which a join may match a row repeatedly, and returns its row count. */
  long applyDeletions() {
    long rowCount = countRemovedRows();
    stageDeletes(removedRows);
    return rowCount;
  }

  /** Applies an UPDATE of exactly the rows that match {@code predicate}, on an unkeyed table. */
  long applyReplacement(RowPredicate predicate) {
    if (removalCount != session.countRows(session.bindMatchingRows(predicate))) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "table %s: an assigned value yields no row or several, as unnest() does"
              .formatted(table.name()));
    }
    if (removalCount > 0) {
      workspace.deleteRows(table, predicate);
      stageAdditions();
    }
    return removalCount;
  }

  /** Applies any mix of inserts, updates and deletes, and returns the number of affected rows. */
  long applyChanges() {
    Optional<String> key =
        bindLateRows().flatMap(rows -> session.describeFirstRow(rows, identityColumns));
    if (key.isPresent()) {
      throw new LockstepException(
          ErrorCode.INVALID_DATA,
          "table %s: an update cannot lower LATEST BY column '%s' of key (%s); delete the row first"
              .formatted(
                  table.name(),
                  table.schema().findLatestByColumn().orElseThrow().name(),
                  key.get()));
    }
    return stageChanges();
  }

  /** Like {@link #applyChanges}, but LATEST BY ignores a late row, as it does in any upsert. */
  long applyInsert() {
    long lateRowCount = bindLateRows().map(session::countRows).orElse(0L);
    return stageChanges() - lateRowCount;
  }

  /** Returns the keys of the rows that {@link #applyInsert} counts. */
  String bindWrittenKeys() {
    String addedKeys = selectIdentities(addedRows);
    return bindLateRows()
        .map(
            lateRows -> "(FROM %s EXCEPT FROM %s)".formatted(addedKeys, selectIdentities(lateRows)))
        .orElse(addedKeys);
  }

  private long stageChanges() {
    if (countRemovedRows() < removalCount) {
      throw new LockstepException(
          ErrorCode.INVALID_DATA,
          "table %s: several source rows match one row (%s); deduplicate the source"
              .formatted(table.name(), findDuplicate(removedRows).orElse("")));
    }
    if (table.schema().hasPrimaryKey()) {
      String addedKeys = selectIdentities(addedRows);
      checkUniqueKeys(addedKeys);

      // An added row replaces the older row of its key, so only the other keys need a delete. Under
      // LATEST BY, a row that takes over another row's key could lose to that row.
      String replacedKeys =
          table.schema().hasLatestBy() ? selectIdentities(selectRowsWithKeptKey()) : addedKeys;
      stageDeletes("(FROM %s EXCEPT FROM %s)".formatted(removedRows, replacedKeys));
      workspace.getReads().recordKeyRead(table);
    } else {
      stageDeletes(removedRows);
    }
    stageAdditions();
    session.recordLookup(
        "(FROM %s UNION ALL FROM %s)".formatted(selectIdentities(addedRows), removedRows));
    return removalCount == 0 ? additionCount : session.countRows(CHANGES);
  }

  private String selectRowsWithKeptKey() {
    return "(FROM %s WHERE %s AND %s AND (%s) = (%s))"
        .formatted(
            CHANGES,
            REMOVES_ROW,
            ADDS_ROW,
            joinColumns(identityColumns, ChangeQuery::getOldName),
            listPhysicalNames(identityColumns));
  }

  /** Returns the updated rows whose LATEST BY value is lower than before, if there can be any. */
  private Optional<String> bindLateRows() {
    return table
        .schema()
        .findLatestByColumn()
        .filter(_ -> removalCount > 0 && additionCount > 0)
        .map(
            latestBy ->
                "(SELECT updated.* FROM %1$s AS updated JOIN %2$s AS live USING (%3$s) WHERE updated.%4$s < live.%4$s)"
                    .formatted(
                        selectRowsWithKeptKey(),
                        session.bindEqualRows(removedRows, identityColumns),
                        listPhysicalNames(identityColumns),
                        latestBy.getPhysicalName()));
  }

  /** Returns the number of table rows that deleting {@code removedRows} by value removes. */
  private long countRemovedRows() {
    if (removalCount == 0) {
      return 0;
    }
    if (table.schema().hasPrimaryKey()) {
      return session.countRows(selectDistinct(removedRows));
    }
    String equalRows = session.bindEqualRows(removedRows, identityColumns);
    Optional<String> unmatchedRow =
        session.describeFirstRow(
            "(FROM %s EXCEPT ALL FROM %s)".formatted(addSigns(equalRows), addSigns(removedRows)),
            identityColumns);
    if (unmatchedRow.isPresent()) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          ("table %s has no primary key, so a statement must change all or none of the rows that"
                  + " equal (%s)")
              .formatted(table.name(), unmatchedRow.get()));
    }
    recordEqualZeros();
    return session.countRows(equalRows);
  }

  private List<Column> listFloatColumns() {
    return identityColumns.stream()
        .filter(
            column ->
                column.type().kind() == TypeKind.FLOAT || column.type().kind() == TypeKind.DOUBLE)
        .toList();
  }

  /** A delete by value takes 0.0 for -0.0, and NaN for -NaN, although a condition need not. */
  private String addSigns(String rows) {
    return "(SELECT %s%s FROM %s)"
        .formatted(
            listPhysicalNames(identityColumns),
            listFloatColumns().stream()
                .map(column -> ", signbit(" + column.getPhysicalName() + ")")
                .collect(joining()),
            rows);
  }

  /** The delete also removes a later row with the other sign, which the condition may not cover. */
  private void recordEqualZeros() {
    List<Column> floatColumns = listFloatColumns();
    if (floatColumns.isEmpty()) {
      return;
    }
    String zeroRows =
        floatColumns.stream()
            .map(column -> column.getPhysicalName() + " IN (0, 'NaN'::DOUBLE)")
            .collect(joining(" OR ", "(FROM " + removedRows + " WHERE ", ")"));
    if (session.countRows(zeroRows) > 0) {
      session.recordEqualRows(zeroRows, identityColumns);
    }
  }

  private void checkUniqueKeys(String addedKeys) {
    if (additionCount == 0) {
      return;
    }
    String newKeys = "(FROM %s EXCEPT FROM %s)".formatted(addedKeys, removedRows);
    Optional<String> duplicateKey =
        findDuplicate(addedKeys)
            .or(
                () ->
                    session.describeFirstRow(
                        session.bindEqualRows(newKeys, identityColumns), identityColumns));
    if (duplicateKey.isPresent()) {
      LockstepException failure =
          new LockstepException(
              ErrorCode.INVALID_DATA,
              "table %s: duplicate key (%s) violates the primary key"
                  .formatted(table.name(), duplicateKey.get()));
      // Every caller has recorded the scans of the change relation.
      session.recordEqualRows(newKeys, identityColumns);
      workspace.getReads().recordSchema(table.name());
      workspace.markReadsRecorded(failure);
      throw failure;
    }
  }

  private Optional<String> findDuplicate(String identities) {
    String names = listPhysicalNames(identityColumns);
    return session.describeFirstRow(
        "(SELECT %s FROM %s GROUP BY %s HAVING count(*) > 1)".formatted(names, identities, names),
        identityColumns);
  }

  private void stageDeletes(String identities) {
    if (removalCount > 0) {
      workspace.deleteEqualRows(
          table, session.stageRelation(selectDeletes(identities), identityColumns));
    }
  }

  /** DISTINCT takes [0.0] for [-0.0], which a delete does not, since it compares encoded lists. */
  private String selectDeletes(String identities) {
    String texts =
        identityColumns.stream()
            .filter(column -> column.type().isNested())
            .map(column -> ", " + column.getPhysicalName() + "::VARCHAR")
            .collect(joining());
    if (texts.isEmpty()) {
      return selectDistinct(identities);
    }
    String name = "lockstep_deletes";
    session.createTemporaryTable(name, identities);
    return "(FROM %1$s WHERE rowid IN (SELECT min(rowid) FROM %1$s GROUP BY %2$s%3$s))"
        .formatted(name, listPhysicalNames(identityColumns), texts);
  }

  private void stageAdditions() {
    if (additionCount > 0) {
      List<StagedFile> files = session.stageRelation(addedRows, table.schema().columns());
      workspace.checkFutureLimit(table, files);
      workspace.addRows(table.toTarget(), files);
    }
  }

  private String selectIdentities(String rows) {
    return "(SELECT %s FROM %s)".formatted(listPhysicalNames(identityColumns), rows);
  }

  private static String selectDistinct(String rows) {
    return "(SELECT DISTINCT * FROM %s)".formatted(rows);
  }
}
