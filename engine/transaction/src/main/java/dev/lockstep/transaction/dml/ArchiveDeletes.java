package dev.lockstep.transaction.dml;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.executor.rollup.ArchiveDefinition;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.transaction.sql.DmlStatement.Delete;
import dev.lockstep.transaction.sql.DmlStatement.Target;
import dev.lockstep.transaction.sql.SqlFragment;
import dev.lockstep.transaction.sql.ValueOrigins;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.TableSession;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Repeats a DELETE of {@code table} on the archives of its views, if it tests only their keys. Each
 * other archive is recorded in the workspace, for the result.
 */
record ArchiveDeletes(Workspace workspace, BoundTable table) {
  /** An archive has the key columns under the table's ids, so it takes the same predicate. */
  void applyPredicate(RowPredicate predicate) {
    for (Rollup rollup : table.schema().listArchivedRollups()) {
      if (ArchiveDefinition.of(rollup)
          .getKeyColumnIds()
          .containsAll(predicate.columnTypes().keySet())) {
        workspace.deleteRows(resolveArchive(rollup), predicate);
      } else {
        recordUnreached(rollup);
      }
    }
  }

  /** Applies a statement that has no stored predicate. {@code context} precedes its effect. */
  void applyStatement(Delete delete, QueryContext context) {
    for (Rollup rollup : table.schema().listArchivedRollups()) {
      BoundTable archive = resolveArchive(rollup);
      Target target =
          new Target(
              archive.name(), delete.target().getVisibleName(), delete.target().withClause());
      ValueOrigins origins = ValueOrigins.analyzeStatement(target, delete, _ -> List.of());
      ChangeQuery query = new ChangeQuery(archive, target, origins, /* hasOtherTables= */ false);
      if (testsOnlyKeys(delete, query, ArchiveDefinition.of(rollup).getKeyColumnIds(), context)) {
        try (TableSession session = workspace.openSession(archive, context)) {
          String changes =
              DmlExecutor.bindChanges(
                  session, query, query.renderDeletion(), delete.using(), delete.where());
          session.recordScans(Optional.empty());
          var _ = new ChangeApplier(workspace, session, changes).applyDeletions();
        }
      } else {
        recordUnreached(rollup);
      }
    }
  }

  /** The archive has no other column of the table, so any other statement does not bind on it. */
  private boolean testsOnlyKeys(
      Delete delete, ChangeQuery query, Set<Integer> keyIds, QueryContext context) {
    SqlFragment where = delete.where();
    if (where != null
        && (where.hasPositionalReference() || mayNameShadowedKeyword(where, keyIds))) {
      return false;
    }
    try (InternalSession session = workspace.getEngine().openSession(context)) {
      String rows =
          session.bindSelect(DmlExecutor.addTables(query, "1", delete.using(), where), List.of());
      session.describeQuery("FROM " + rows).close();
      return !session.mayReadUnwrittenNames() && !session.hasVolatileValue();
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      return false;
    }
  }

  /** On the archive, a column such as {@code user} would bind as the keyword. */
  private boolean mayNameShadowedKeyword(SqlFragment where, Set<Integer> keyIds) {
    return where.tokens().stream()
        .filter(token -> new SqlFragment(List.of(token)).hasSessionKeyword())
        .flatMap(token -> table.schema().findColumn(token.getUnquotedText()).stream())
        .anyMatch(column -> !keyIds.contains(column.id()));
  }

  private BoundTable resolveArchive(Rollup rollup) {
    return workspace.resolveTable(rollup.getArchiveName(table.name().dataset()));
  }

  private void recordUnreached(Rollup rollup) {
    workspace.recordUnreachedArchive(new TableName(table.name().dataset(), rollup.viewName()));
  }
}
