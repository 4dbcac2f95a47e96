package dev.lockstep.transaction.branch;

import com.google.common.collect.Lists;
import dev.lockstep.commit.retention.SnapshotLease;
import dev.lockstep.commit.retention.SnapshotResolver;
import dev.lockstep.commit.retention.VersionSelector;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.branch.Branch;
import dev.lockstep.format.branch.BranchCheck;
import dev.lockstep.format.branch.BranchCommit;
import dev.lockstep.format.change.ChangeSet;
import dev.lockstep.format.edit.ChangeRefusedException;
import dev.lockstep.format.edit.ProvisionalSnapshots;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.transaction.history.FinalConflictException;
import dev.lockstep.transaction.history.RowDeltas;
import dev.lockstep.transaction.sql.SqlText;
import dev.lockstep.transaction.workspace.ReadTracker;
import dev.lockstep.transaction.workspace.TableSession;
import dev.lockstep.transaction.workspace.Workspace;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Compares the rows that a branch depends on between its base and the base version of a workspace.
 * It continues from the branch's stored check, so its work follows the commits since then, and not
 * the age of the branch. Rows are compared by value, so compaction makes no difference. Use an
 * instance once.
 */
final class BranchChecker {
  /** What becomes of the new rows that the branch would delete. */
  enum CopyMode {
    /** They are only counted. */
    NONE,
    STAGE,
    /** Also merges them with earlier copies, so that the number of files stays logarithmic. */
    STAGE_AND_MERGE
  }

  // The marks of rows in RowDeltas.
  private static final int READ = 1;
  private static final int DELETED = 2;
  private static final int WRITTEN_KEY = 4;

  private final Workspace workspace;
  private final SnapshotResolver resolver;
  private final Branch branch;
  private final CopyMode copyMode;
  private final Snapshot latest;
  private final ChangeSet contents;

  /** {@code workspace} must have no change yet. */
  BranchChecker(Workspace workspace, SnapshotResolver resolver, Branch branch, CopyMode copyMode) {
    this.workspace = workspace;
    this.resolver = resolver;
    this.branch = branch;
    this.copyMode = copyMode;
    this.latest = workspace.getUnobservedSnapshot();
    this.contents = readContents(resolver, latest, branch);
  }

  /**
   * Returns all changes of {@code branch}, which {@code snapshot} has, and its reads at its base.
   */
  static ChangeSet readContents(SnapshotResolver resolver, Snapshot snapshot, Branch branch) {
    try (SnapshotLease base =
        resolver.openSnapshot(new VersionSelector.Exact(branch.id().baseVersion()))) {
      return ReadTracker.mergeCommits(
          Lists.transform(branch.readCommits(snapshot.getReader()), BranchCommit::changeSet),
          base.getSnapshot());
    }
  }

  ChangeSet getContents() {
    return contents;
  }

  /**
   * Returns the stored check from which the next one continues. A later revert can end a conflict.
   */
  static Optional<BranchCheck> findPreviousCheck(Snapshot snapshot, Branch branch) {
    return branch.findCheck(snapshot.getReader()).filter(check -> check.conflict() == null);
  }

  /** Runs the check. Unless a definition conflicts, the workspace then has the branch's changes. */
  BranchCheck checkBranch() {
    Instant timestamp = latest.getRootManifest().commit().timestamp();
    try {
      checkDefinitions();
      contents.changes().forEach(workspace::addDefinitionChange);
      List<BranchCheck.NewRows> newRows =
          TableDependency.listDependencies(contents).stream()
              .map(this::checkTable)
              .filter(rows -> rows.rowCount() > 0)
              .toList();
      return new BranchCheck(latest.getVersion(), timestamp, /* conflict= */ null, newRows);
    } catch (FinalConflictException e) {
      return new BranchCheck(latest.getVersion(), timestamp, e.getMessage(), List.of());
    }
  }

  private void checkDefinitions() {
    try {
      ProvisionalSnapshots.apply(latest, contents);
    } catch (ChangeRefusedException e) {
      throw createConflict(e.getMessage());
    }
  }

  private BranchCheck.NewRows checkTable(TableDependency dependency) {
    long tableId = dependency.read().target().tableId();
    BranchCheck.NewRows none = new BranchCheck.NewRows(tableId, 0, List.of());
    BranchCheck previous = findPreviousCheck(latest, branch).orElse(null);
    if (previous != null) {
      try {
        return addNewRows(
            dependency, previous.version(), previous.findNewRows(tableId).orElse(none));
      } catch (LockstepException e) {
        // A removed row may have been a new one, which only the base can tell.
        if (e.getCode() != ErrorCode.CONFLICT && e.getCode() != ErrorCode.VERSION_EXPIRED) {
          throw e;
        }
      }
    }
    return addNewRows(dependency, branch.id().baseVersion(), none);
  }

  /** Extends {@code known}, the new rows at {@code version}. Throws if a row was removed since. */
  private BranchCheck.NewRows addNewRows(
      TableDependency dependency, long version, BranchCheck.NewRows known) {
    TableName name = dependency.read().target().name();
    Table table = latest.getTable(name);
    Optional<List<FileEntry>> appends = dependency.findAppends(resolver, table, version);
    if (appends.filter(List::isEmpty).isPresent()) {
      return known;
    }
    // This schema also has the columns that the branch adds.
    try (TableSession session = workspace.openSession(workspace.resolveTable(name))) {
      TableSchema schema = session.getTable().schema();
      RowDeltas deltas =
          appends.isPresent()
              ? RowDeltas.readAppends(
                  session.getUnobservedSession(),
                  "lockstep_deltas",
                  schema.columns(),
                  appends.get())
              : compareStates(session, dependency, table, version);
      RowDeltas.Counts counts = markRows(deltas, dependency, schema);
      long keyRowCount = counts.countAdded(WRITTEN_KEY) + counts.countRemoved(WRITTEN_KEY);
      if (keyRowCount > 0) {
        throw createConflict("table %s: a key that the branch writes was changed".formatted(name));
      }
      long removedCount = counts.countRemoved(READ | DELETED);
      if (removedCount > 0) {
        throw createConflict(
            "table %s: %d rows that the branch has read or changed were replaced or deleted"
                .formatted(name, removedCount));
      }
      return new BranchCheck.NewRows(
          known.tableId(),
          known.rowCount() + counts.countAdded(READ | DELETED),
          copyRows(
              session, known.copies(), deltas.bindAddedRows(DELETED), counts.countAdded(DELETED)));
    }
  }

  private RowDeltas compareStates(
      TableSession session, TableDependency dependency, Table table, long version) {
    TableSchema schema = session.getTable().schema();
    SnapshotLease lease = resolver.openSnapshot(new VersionSelector.Exact(version));
    try (lease) {
      // The definitions prove that this is the same table, since a rename changes the schema too.
      return RowDeltas.compareStates(
          session.getUnobservedSession(),
          "lockstep_deltas",
          schema.columns(),
          lease.getSnapshot().getTable(table.getName()),
          table,
          dependency.computeFilter(schema));
    } catch (LockstepException e) {
      throw resolver.translateFailure(version, e);
    }
  }

  private RowDeltas.Counts markRows(
      RowDeltas deltas, TableDependency dependency, TableSchema schema) {
    List<RowPredicate> deletes = dependency.listDeletePredicates();
    deltas.markMatches(DELETED, deletes);
    deltas.markEqualRows(
        schema.hasPrimaryKey() ? WRITTEN_KEY : DELETED,
        schema,
        dependency.listRemovingFiles(schema));
    List<RowPredicate> reads = new ArrayList<>(dependency.read().predicates());
    reads.removeAll(Set.copyOf(deletes));
    try {
      deltas.markMatches(READ, reads);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL
          || reads.stream().allMatch(RowPredicate::hasExactFilter)) {
        throw e;
      }
      throw createConflict(
          "table %s: a condition of the branch fails on a row that was written"
              .formatted(dependency.read().target().name()));
    }
    return deltas.countRows();
  }

  /** Returns {@code copies} with the {@code rowCount} rows of the relation {@code rows}. */
  private List<BranchCheck.RowCopy> copyRows(
      TableSession session, List<BranchCheck.RowCopy> copies, String rows, long rowCount) {
    if (rowCount == 0 || copyMode == CopyMode.NONE) {
      return copies;
    }
    List<BranchCheck.RowCopy> kept = new ArrayList<>(copies);
    List<FileEntry> merged = new ArrayList<>();
    long mergedRowCount = rowCount;
    while (copyMode == CopyMode.STAGE_AND_MERGE
        && !kept.isEmpty()
        && kept.getLast().file().rowCount() < 2 * mergedRowCount
        && kept.getLast().file().rowCount() + mergedRowCount <= TableSession.MAX_FILE_ROW_COUNT) {
      mergedRowCount += kept.getLast().file().rowCount();
      merged.add(kept.removeLast().toEntry());
    }
    List<Column> columns = session.getTable().schema().columns();
    String allRows =
        merged.isEmpty()
            ? rows
            : "(FROM %s UNION ALL SELECT %s FROM %s)"
                .formatted(
                    rows,
                    SqlText.listPhysicalNames(columns),
                    session.getUnobservedSession().bindFiles(columns, merged));
    for (StagedFile staged : session.stageRelation(allRows, columns)) {
      kept.add(new BranchCheck.RowCopy(staged.file(), /* objectVersion= */ 0));
    }
    return kept;
  }

  private FinalConflictException createConflict(String reason) {
    return new FinalConflictException(
        "%s, between version %d, the base of %s, and version %d"
            .formatted(reason, branch.id().baseVersion(), branch.id(), latest.getVersion()));
  }
}
