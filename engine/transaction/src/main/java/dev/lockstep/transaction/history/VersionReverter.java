package dev.lockstep.transaction.history;

import com.google.common.collect.Lists;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.branch.Revert;
import dev.lockstep.format.change.BranchChange;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.change.DefinitionRead;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Definition;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.InternalSession;
import dev.lockstep.transaction.sql.SqlText;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.DatasetRights;
import dev.lockstep.transaction.workspace.TableSession;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Undoes the row changes of one commit. It reads only the files that the commit's entries overlap.
 * See journal/revert.md.
 */
public final class VersionReverter {
  private final Workspace workspace;
  private final SnapshotResolver resolver;

  public VersionReverter(Workspace workspace, SnapshotResolver resolver) {
    this.workspace = workspace;
    this.resolver = resolver;
  }

  /** Returns the number of rows that it removes and restores. */
  public long revertVersion(long version) {
    if (workspace.hasChanges()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST, "REVERT VERSION must be the first write of its commit");
    }
    Snapshot latest = workspace.getUnobservedSnapshot();
    if (version > latest.getVersion()) {
      throw new LockstepException(
          ErrorCode.VERSION_NOT_FOUND,
          "version %d does not exist; the base version is %d"
              .formatted(version, latest.getVersion()));
    }
    try (SnapshotLease after = resolver.openSnapshot(new VersionSelector.Exact(version))) {
      List<TableName> names = after.getSnapshot().getRootManifest().commit().changedTables();
      for (TableName name : names) {
        DatasetRights rights = workspace.getRights();
        rights.checkWithoutNames(
            "version " + version,
            () -> {
              rights.checkWritable(name.dataset());
              rights.checkReadable(name.dataset());
            });
      }
      if (names.isEmpty()) {
        throw createRefusal(version, "it changed no rows of a table");
      }
      resolver.pinHistory(version - 1);
      try (var _ = resolver.holdHistory(version - 1);
          SnapshotLease before = resolver.openSnapshot(new VersionSelector.Exact(version - 1))) {
        return revertTables(names, before.getSnapshot(), after.getSnapshot(), latest);
      }
    }
  }

  private long revertTables(
      List<TableName> names, Snapshot before, Snapshot after, Snapshot latest) {
    long version = after.getVersion();
    if (hasDefinitionChange(names, before, after)) {
      throw createRefusal(version, "it has DDL; restore its tables instead");
    }
    List<Revert> reverts = Revert.listReverts(latest);
    for (Revert revert : reverts) {
      if (revert.version() == version) {
        throw new FinalConflictException(
            "version %d was already reverted by version %d"
                .formatted(version, revert.revertingVersion()));
      }
    }
    workspace.addDefinitionChange(new Change.EditBranches(new BranchChange.MarkReverted(version)));
    LaterChanges laterChanges = new LaterChanges(resolver, version, reverts);
    long rowCount = 0;
    for (TableName name : names) {
      Table written = after.getTable(name);
      Table current =
          latest
              .findTable(name)
              .filter(table -> table.getId() == written.getId())
              .filter(table -> table.getSchema().minCompatibleId() <= written.getSchema().id())
              .orElseThrow(
                  () ->
                      new FinalConflictException(
                          "table %s was dropped, replaced or changed incompatibly after version %d"
                              .formatted(name, version)));
      if (written.getContentVersion() == version) {
        rowCount += revertTable(before.getTable(name), written, current, laterChanges);
      }
    }
    return rowCount;
  }

  private static boolean hasDefinitionChange(
      List<TableName> names, Snapshot before, Snapshot after) {
    Stream<Definition> datasets =
        after.listDatasets().stream()
            .filter(dataset -> !before.findDataset(dataset.name()).equals(Optional.of(dataset)))
            .map(dataset -> new Definition.RelationList(dataset.name()));
    return Stream.concat(Stream.of(new Definition.DatasetList()), datasets)
            .anyMatch(
                definition -> DefinitionRead.of(definition, before).findChange(after).isPresent())
        || names.stream()
            .anyMatch(
                name ->
                    !findTarget(before, name).equals(findTarget(after, name))
                        || findTarget(after, name).isEmpty());
  }

  private static Optional<TableTarget> findTarget(Snapshot snapshot, TableName name) {
    return snapshot.findTable(name).map(TableTarget::of);
  }

  private long revertTable(Table before, Table written, Table current, LaterChanges laterChanges) {
    List<FileEntry> entries =
        written
            .listChangesSince(written.getContentVersion() - 1, /* limit= */ 1)
            .orElseThrow()
            .getFirst()
            .entries();
    BoundTable table = workspace.resolveWritableTable(current.getName());
    TableSchema schema = table.schema();
    try (TableSession session = workspace.openSession(table)) {
      InternalSession engine = session.getUnobservedSession();
      RowDeltas deltas =
          schema.hasPrimaryKey() || entries.stream().anyMatch(FileEntry::isDelete)
              ? RowDeltas.compareStates(
                  engine,
                  "lockstep_deltas",
                  schema.columns(),
                  before,
                  written,
                  Filter.or(
                      Lists.transform(
                          entries,
                          entry -> RowDeltas.computeAffectedRows(schema, entry.content()))))
              : RowDeltas.readAppends(engine, "lockstep_deltas", schema.columns(), entries);
      RowDeltas.Counts counts = deltas.countRows();
      long rowCount = counts.countAdded(0) + counts.countRemoved(0);
      if (rowCount > 0) {
        laterChanges.checkUnchanged(session, current, deltas);
        if (schema.hasPrimaryKey()) {
          revertKeys(session, deltas);
        } else {
          revertRows(session, deltas, counts.countAdded(0) > 0, written.getContentVersion());
        }
      }
      return rowCount;
    }
  }

  private void revertKeys(TableSession session, RowDeltas deltas) {
    BoundTable table = session.getTable();
    List<Column> keyColumns = table.schema().getKeyColumns();
    String selectKeys = "SELECT " + SqlText.listPhysicalNames(keyColumns) + " FROM ";
    // Under LATEST BY, a restored row would lose to the row that has replaced it.
    String deletedKeys =
        selectKeys
            + deltas.bindAddedRows(0)
            + (table.schema().hasLatestBy()
                ? ""
                : " EXCEPT " + selectKeys + deltas.bindRemovedRows());
    workspace.deleteEqualRows(table, session.stageRelation("(" + deletedKeys + ")", keyColumns));
    workspace.addRows(
        table.toTarget(),
        session.stageRelation(deltas.bindRemovedRows(), table.schema().columns()));
    workspace.getReads().recordKeyRead(table);
  }

  /** A delete removes all equal rows, so those that other commits have added are written again. */
  private void revertRows(
      TableSession session, RowDeltas deltas, boolean hasAddedRows, long version) {
    BoundTable table = session.getTable();
    List<Column> columns = table.schema().columns();
    String restoredRows = deltas.bindRemovedRows();
    if (hasAddedRows) {
      String addedRows = deltas.bindAddedRows(0);
      RowDeltas otherRows =
          RowDeltas.subtractRows(
              session.getUnobservedSession(),
              "lockstep_other_rows",
              columns,
              session.bindEqualRows(addedRows, columns),
              addedRows);
      if (otherRows.countRows().countRemoved(0) > 0) {
        throw new FinalConflictException(
            "table %s: a later commit deleted a row that version %d added"
                .formatted(table.name(), version));
      }
      session.recordEqualRows(addedRows, columns);
      // SQL takes more lists for equal than a delete does, so the delete names each row that it
      // found.
      String equalRows =
          "(FROM %s UNION ALL FROM %s)".formatted(addedRows, otherRows.bindAllRows());
      workspace.deleteEqualRows(
          table, session.stageRelation(RowDeltas.selectDistinct(columns, equalRows), columns));
      restoredRows =
          "(FROM %s UNION ALL FROM %s)".formatted(restoredRows, otherRows.bindAddedRows(0));
    }
    workspace.addRows(table.toTarget(), session.stageRelation(restoredRows, columns));
  }

  private static LockstepException createRefusal(long version, String reason) {
    return new LockstepException(
        ErrorCode.INVALID_REQUEST, "version %d cannot be reverted: %s".formatted(version, reason));
  }
}
