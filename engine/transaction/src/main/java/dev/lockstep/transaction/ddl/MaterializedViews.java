package dev.lockstep.transaction.ddl;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.executor.rollup.RollupDefinition;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.query.DefinedRollup;
import dev.lockstep.transaction.sql.DdlStatement;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rollups of tables in step with their materialized views. A view is bound like any
 * other, and so always equals its query. Its rollup only makes that query faster, unless it has an
 * archive.
 */
record MaterializedViews(Workspace workspace, ViewArchives archives) {
  /** Each adds a pass and an object to every file that compaction writes. */
  private static final int MAX_VIEWS_PER_TABLE = 16;

  /**
   * Adds the rollup of {@code view} to the table that {@code sql} reads, and returns that table's
   * name.
   *
   * @param replaced the rollup of the view that this one replaces. Its archive stays if it fits.
   */
  String addRollup(
      TableName view, String sql, DdlStatement.@Nullable SetTtl ttl, Optional<Rollup> replaced) {
    DefinedRollup defined = defineRollup(view, sql, /* hasArchive= */ ttl != null);
    BoundTable table = workspace.resolveTable(defined.table());
    Rollup rollup = toRollup(view, defined, ttl == null ? "" : ttl.column());
    Optional<Rollup> archived = replaced.filter(Rollup::hasArchive);
    boolean keepsArchive =
        archived.isPresent()
            && archived.get().archiveDefinition().equals(rollup.archiveDefinition())
            && workspace.getSnapshot().findRelation(view).orElse(null) instanceof Relation.View old
            && new TableName(view.dataset(), old.baseTable()).equals(table.name());
    if (archived.isPresent() && !keepsArchive) {
      archives.dropArchive(view.dataset(), archived.get(), /* dropsGroups= */ false);
    }
    if (ttl != null) {
      TableSchema schema = archives.defineArchive(table, rollup, defined, ttl);
      if (keepsArchive) {
        archives.replaceTtl(view.dataset(), rollup, schema);
      } else {
        archives.createArchive(view.dataset(), rollup, schema);
      }
    }
    addRollup(table, rollup);
    return table.name().name();
  }

  private static Rollup toRollup(TableName view, DefinedRollup defined, String ttlKeyName) {
    return Rollup.of(view.name(), defined.definition())
        .withArchive(defined.archiveDefinition(), ttlKeyName);
  }

  private DefinedRollup defineRollup(TableName view, String sql, boolean hasArchive) {
    DefinedRollup defined =
        workspace
            .getEngine()
            .defineRollup(
                workspace.getQueryContext().toBuilder().setDefaultDataset(view.dataset()).build(),
                sql,
                hasArchive);
    if (!defined.table().equals(new TableName(view.dataset(), defined.table().name()))) {
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "materialized view %s must be in the dataset of its table %s"
              .formatted(view, defined.table()));
    }
    workspace.checkNoArchive(defined.table());
    return defined;
  }

  private void addRollup(BoundTable table, Rollup rollup) {
    List<Rollup> rollups = new ArrayList<>(table.schema().rollups());
    rollups.removeIf(orphan -> getViewName(table, orphan).equals(getViewName(table, rollup)));
    if (rollups.size() >= MAX_VIEWS_PER_TABLE) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "table %s has the limit of %d materialized views"
              .formatted(table.name(), MAX_VIEWS_PER_TABLE));
    }
    rollups.add(rollup);
    replaceRollups(table, rollups);
    if (rollup.hasArchive()) {
      // A DELETE that was bound on an older schema would miss the archive.
      BoundTable altered = workspace.resolveTable(table.name());
      workspace.addDefinitionChange(
          new Change.AlterTable(altered.toTarget(), altered.schema().invalidateWriters()));
      archives.checkTable(workspace.resolveTable(table.name()));
    }
  }

  Optional<Rollup> removeRollup(TableName name, Relation.View view) {
    Optional<Rollup> removed = workspace.getSnapshot().findRollup(name);
    BoundTable table = workspace.resolveTable(new TableName(name.dataset(), view.baseTable()));
    replaceRollups(
        table,
        table.schema().rollups().stream()
            .filter(rollup -> !getViewName(table, rollup).equals(name))
            .toList());
    return removed;
  }

  /**
   * Returns {@code table} without the rollups that have no view, which releases up to 0.3.0 could
   * leave. The other rollups' views count as read.
   */
  BoundTable removeOrphanedRollups(BoundTable table) {
    List<Rollup> rollups =
        table.schema().rollups().stream().filter(rollup -> hasView(table, rollup)).toList();
    if (rollups.size() == table.schema().rollups().size()) {
      return table;
    }
    replaceRollups(table, rollups);
    return workspace.resolveTable(table.name());
  }

  private boolean hasView(BoundTable table, Rollup rollup) {
    TableName name = getViewName(table, rollup);
    return workspace.getSnapshot().findRelation(name).orElse(null) instanceof Relation.View view
        && view.isMaterialized()
        && new TableName(name.dataset(), view.baseTable()).equals(table.name());
  }

  private void replaceRollups(BoundTable table, List<Rollup> rollups) {
    workspace.addDefinitionChange(
        new Change.AlterTable(table.toTarget(), table.schema().replaceRollups(rollups)));
  }

  /** Defines the views of {@code replaced} on the table that has taken its name. */
  void transferViews(BoundTable replaced) {
    for (Rollup rollup : replaced.schema().rollups()) {
      TableName name = getViewName(replaced, rollup);
      Relation.View view = (Relation.View) workspace.getSnapshot().findRelation(name).orElseThrow();
      checkFit(
          name,
          "the new table " + replaced.name(),
          () -> {
            transferRollup(replaced, rollup, view);
            bindView(name);
          });
    }
  }

  /** An earlier release may have accepted a view that could not be created today. */
  private void transferRollup(BoundTable replaced, Rollup rollup, Relation.View view) {
    TableName name = getViewName(replaced, rollup);
    BoundTable table = workspace.resolveTable(replaced.name());
    try {
      Rollup transferred =
          toRollup(name, defineRollup(name, view.sql(), rollup.hasArchive()), rollup.ttlKeyName());
      if (!transferred.archiveDefinition().equals(rollup.archiveDefinition())) {
        throw new LockstepException(
            ErrorCode.INVALID_SQL,
            "its archive needs the columns that it reads at the same positions, with the same types");
      }
      addRollup(table, transferred);
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL
          || rollup.hasArchive()
          || findChangedColumn(rollup, replaced.schema(), table.schema()).isPresent()) {
        throw e;
      }
      List<Rollup> rollups = new ArrayList<>(table.schema().rollups());
      rollups.add(rollup);
      replaceRollups(table, rollups);
    }
  }

  /** Refuses the new columns of {@code table} if one of its views fails with them. */
  void checkViews(BoundTable table) {
    for (Rollup rollup : table.schema().rollups()) {
      TableName name = getViewName(table, rollup);
      checkFit(name, "the new columns of " + table.name(), () -> bindView(name));
    }
  }

  private void bindView(TableName name) {
    var _ =
        workspace.getEngine().describeRelation(UnsignedViews.createBindingContext(workspace), name);
  }

  private static void checkFit(TableName view, String change, Runnable binder) {
    try {
      binder.run();
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
      throw new LockstepException(
          ErrorCode.INVALID_SQL,
          "materialized view %s does not fit %s; drop the view first: %s"
              .formatted(view, change, e.getMessage()),
          e);
    }
  }

  /** Refuses to drop or rename a table that has a view. */
  static void checkNoViews(BoundTable table) {
    if (!table.schema().rollups().isEmpty()) {
      throw createDependencyError(
          table, table.schema().rollups().getFirst(), "table " + table.name());
    }
  }

  /** Refuses {@code newSchema} if it drops, renames or widens a column that a view reads. */
  static void checkColumnsKept(BoundTable table, TableSchema newSchema) {
    for (Rollup rollup : table.schema().rollups()) {
      Optional<Column> changed = findChangedColumn(rollup, table.schema(), newSchema);
      if (changed.isPresent()) {
        throw createDependencyError(table, rollup, "column '%s'".formatted(changed.get().name()));
      }
    }
  }

  private static Optional<Column> findChangedColumn(
      Rollup rollup, TableSchema oldSchema, TableSchema newSchema) {
    return RollupDefinition.decode(rollup).listSourceColumns(oldSchema).stream()
        .filter(
            column ->
                newSchema
                    .findColumn(column.id())
                    .filter(
                        kept ->
                            kept.name().equals(column.name()) && kept.type().equals(column.type()))
                    .isEmpty())
        .findFirst();
  }

  private static LockstepException createDependencyError(
      BoundTable table, Rollup rollup, String dependency) {
    return new LockstepException(
        ErrorCode.INVALID_SQL,
        "materialized view %s depends on %s; drop the view first, and create it again in the same commit if it is still needed"
            .formatted(getViewName(table, rollup), dependency));
  }

  private static TableName getViewName(BoundTable table, Rollup rollup) {
    return new TableName(table.name().dataset(), rollup.viewName());
  }
}
