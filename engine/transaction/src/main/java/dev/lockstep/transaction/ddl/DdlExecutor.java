package dev.lockstep.transaction.ddl;

import com.google.common.collect.Lists;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Definition;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Ttl;
import dev.lockstep.format.schema.ViewSignature;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.StatementDescription;
import dev.lockstep.transaction.dml.DmlExecutor;
import dev.lockstep.transaction.sql.DdlStatement;
import dev.lockstep.transaction.sql.DdlStatement.CreateMode;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.TableSession;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Executes DDL statements in a workspace. */
public final class DdlExecutor {
  private static final int MAX_NAME_LENGTH = 255;

  /** Names that SQL resolves to something else: DuckDB's catalogs and the system schemas. */
  private static final Set<String> RESERVED_DATASETS =
      Set.of("information_schema", "pg_catalog", "system", "temp");

  private final Workspace workspace;
  private final PolicyDefinitions policies;
  private final RandomGenerator random;
  private final ViewArchives archives;
  private final MaterializedViews materializedViews;
  private final UnsignedViews unsignedViews;

  public DdlExecutor(Workspace workspace, RandomGenerator random) {
    this.workspace = workspace;
    this.policies = new PolicyDefinitions(workspace);
    this.random = random;
    this.archives = new ViewArchives(workspace, this::generateTableId);
    this.materializedViews = new MaterializedViews(workspace, archives);
    this.unsignedViews = new UnsignedViews(workspace);
  }

  /** Returns the row count of CREATE TABLE AS, and nothing for other statements. */
  public OptionalLong execute(DdlStatement statement) {
    switch (statement) {
      case DdlStatement.CreateSchema(String name, boolean ifNotExists) ->
          createDataset(name, ifNotExists);
      case DdlStatement.CreatePolicy create -> {
        checkNameLength(create.name());
        policies.createPolicy(create);
        checkArchivedTables(create.scope().dataset());
      }
      case DdlStatement.DropPolicy drop -> policies.dropPolicy(drop);
      case DdlStatement.DropSchema drop -> dropDataset(drop);
      case DdlStatement.CreateTable(
              var name,
              var mode,
              var columns,
              var key,
              var clustering,
              var latestBy) -> {
        if (needsCreation(name, mode)) {
          replaceTable(
              name, new SchemaDefinitions(name).createSchema(columns, key, clustering, latestBy));
        }
      }
      case DdlStatement.CreateTableAs create -> {
        return createTableAs(create);
      }
      case DdlStatement.AlterTable(var name, boolean ifExists, var alterations) ->
          findTable(name, ifExists).ifPresent(table -> alterTable(table, alterations));
      case DdlStatement.RenameTable(var name, boolean ifExists, var newName) ->
          findTable(name, ifExists).ifPresent(table -> renameTable(table, newName));
      case DdlStatement.DropTables(var names, boolean ifExists) ->
          names.forEach(name -> findTable(name, ifExists).ifPresent(this::dropUnusedTable));
      case DdlStatement.CreateView create -> createView(create);
      case DdlStatement.DropViews drop -> drop.views().forEach(name -> dropView(name, drop));
    }
    return OptionalLong.empty();
  }

  private void checkArchivedTables(String dataset) {
    Snapshot snapshot = workspace.getSnapshot();
    for (Relation relation : snapshot.listRelations(snapshot.findDataset(dataset).orElseThrow())) {
      if (relation instanceof Relation.View view && view.isMaterialized()) {
        snapshot
            .findTable(new TableName(dataset, view.baseTable()))
            .ifPresent(table -> archives.checkTable(BoundTable.of(table)));
      }
    }
  }

  public void createDataset(String name, boolean ifNotExists) {
    workspace.getRights().checkWritable(name);
    checkNameLength(name);
    if (RESERVED_DATASETS.contains(Identifiers.normalize(name))) {
      throw createError("dataset name '%s' is reserved".formatted(name));
    }
    if (findDataset(name).isEmpty()) {
      workspace.addDefinitionChange(new Change.CreateDataset(name));
    } else if (!ifNotExists) {
      throw createError("dataset '%s' already exists".formatted(name));
    }
  }

  private void dropDataset(DdlStatement.DropSchema drop) {
    workspace.getRights().checkWritable(drop.dataset());
    if (drop.ifExists() && findDataset(drop.dataset()).isEmpty()) {
      return;
    }
    Dataset dataset = getDataset(drop.dataset());
    List<Relation> relations = workspace.getSnapshot().listRelations(dataset);
    if (!relations.isEmpty() && !drop.cascade()) {
      throw createError(
          "dataset '%s' contains %d tables or views; drop them first, or add CASCADE"
              .formatted(dataset.name(), relations.size()));
    }
    relations.forEach(
        relation -> unsignedViews.signDependents(new TableName(dataset.name(), relation.name())));
    List<Table> tables = workspace.getSnapshot().listTables(dataset);
    for (Table table : tables) {
      for (Rollup rollup : table.getSchema().listArchivedRollups()) {
        archives.checkEmpty(
            workspace.getSnapshot().getTable(rollup.getArchiveName(dataset.name())),
            new TableName(dataset.name(), rollup.viewName()));
      }
    }
    tables.forEach(table -> dropTable(BoundTable.of(table)));
    for (Relation relation : relations) {
      if (relation instanceof Relation.View) {
        TableName name = new TableName(dataset.name(), relation.name());
        workspace.getReads().recordDefinition(new Definition.RelationName(name));
        workspace.addDefinitionChange(new Change.DropView(name));
      }
    }
    workspace.addDefinitionChange(new Change.DropDataset(dataset.name()));
  }

  /**
   * Creates an empty table in an existing dataset, and drops any table of that name. It has the
   * materialized views of that table, whatever the rollups of {@code schema}.
   */
  public BoundTable replaceTable(TableName name, TableSchema schema) {
    Optional<BoundTable> replaced = findTable(name, true);
    long tableId = generateTableId();
    replaced.ifPresent(
        predecessor -> {
          policies.copyPolicies(predecessor, tableId, schema);
          dropTable(predecessor);
        });
    BoundTable table =
        new BoundTable(
            name, tableId, schema.rollups().isEmpty() ? schema : schema.replaceRollups(List.of()));
    workspace.addDefinitionChange(new Change.CreateTable(name, table.id(), table.schema()));
    replaced.ifPresent(materializedViews::transferViews);
    // A view with an archive refuses the writers of the schema before it.
    return replaced.filter(old -> !old.schema().listArchivedRollups().isEmpty()).isPresent()
        ? workspace.resolveTable(name)
        : table;
  }

  /** Returns the archive of {@code rollup}, a view in {@code dataset}, without its groups. */
  public BoundTable clearArchive(String dataset, Rollup rollup) {
    return archives.clearArchive(dataset, rollup);
  }

  /**
   * Refuses a {@code successor} that lacks a column that a policy of {@code table} uses. If it
   * {@code keepsColumnIds}, those columns and the columns of materialized views must keep their
   * ids.
   */
  public void checkDependents(BoundTable table, TableSchema successor, boolean keepsColumnIds) {
    policies.checkColumnsKept(table, successor);
    if (keepsColumnIds) {
      policies.checkColumnsKept(table, hideReusedNames(table.schema(), successor));
      MaterializedViews.checkColumnsKept(table, successor);
    }
  }

  /** Renames each column of {@code successor} whose name belonged to another column. */
  private static TableSchema hideReusedNames(TableSchema schema, TableSchema successor) {
    List<Column> columns = new ArrayList<>();
    for (Column column : successor.declaredColumns()) {
      boolean isReused =
          schema.findColumn(column.name()).filter(old -> old.id() != column.id()).isPresent();
      columns.add(
          isReused
              ? new Column(column.id(), "\0" + column.id(), column.type(), column.nullable())
              : column);
    }
    return TableSchema.create(columns, List.of(), List.of());
  }

  /** Like {@link #replaceTable}, for a table that will get the rows of {@code source}. */
  public BoundTable copyDefinition(
      TableName name, Table source, Snapshot sourceSnapshot, TtlChoice ttlChoice) {
    Optional<BoundTable> replaced = findTable(name, true);
    policies.checkRestore(name, replaced.orElse(null), source, sourceSnapshot);
    Ttl ttl = ttlChoice.selectTtl(name, replaced.map(BoundTable::schema), source.getSchema());
    return replaceTable(
        name, new PropertyDefinitions(source.getName(), source.getSchema()).replaceTtl(ttl));
  }

  private OptionalLong createTableAs(DdlStatement.CreateTableAs create) {
    TableName name = create.table();
    if (!needsCreation(name, create.mode())) {
      return OptionalLong.empty();
    }
    StatementDescription description = describeQuery(create.query().toString());
    TableSchema schema =
        new SchemaDefinitions(name)
            .createSchema(
                PropertyDefinitions.addNotNull(
                    DerivedColumns.defineColumns(
                        name, description.columns(), create.columnNames(), create.maxLengths()),
                    create.latestBy()),
                create.primaryKey(),
                create.clustering(),
                create.latestBy());
    // The query may read the replaced table or the catalog, so it must not see the new table.
    QueryContext queryContext = workspace.getQueryContext();
    BoundTable table = replaceTable(name, schema);
    return OptionalLong.of(
        create.withData()
            ? new DmlExecutor(workspace).insertQueryResult(table, create.query(), queryContext)
            : 0);
  }

  private void alterTable(BoundTable table, List<DdlStatement.Alteration> alterations) {
    for (DdlStatement.Alteration alteration : alterations) {
      TableSchema schema =
          new SchemaDefinitions(table.name()).alterSchema(table.schema(), alteration);
      if (!schema.equals(table.schema())) {
        MaterializedViews.checkColumnsKept(table, schema);
        policies.checkColumnsKept(table, schema);
        Optional<ColumnConversion> conversion = ColumnConversion.find(table.schema(), schema);
        if (conversion.isPresent()) {
          table = convertTable(table, schema, conversion.get());
          continue;
        }
        boolean changesColumns = !schema.columns().equals(table.schema().columns());
        if (changesColumns) {
          unsignedViews.signDependents(table.name());
        }
        workspace.addDefinitionChange(new Change.AlterTable(table.toTarget(), schema));
        table = new BoundTable(table.name(), table.id(), schema);
        if (changesColumns) {
          materializedViews.checkViews(table);
        }
        archives.checkTable(table);
      } else {
        workspace.getReads().recordSchema(table.name());
      }
    }
  }

  /** Replaces {@code table} with one that has {@code schema} and the same rows. */
  private BoundTable convertTable(
      BoundTable table, TableSchema schema, ColumnConversion conversion) {
    conversion.checkLossless(workspace, table);
    QueryContext previousContext = workspace.getQueryContext();
    Table previous = workspace.getSnapshot().getTable(table.name());
    BoundTable converted = replaceTable(table.name(), schema);
    try (TableSession session = workspace.openSession(converted, previousContext)) {
      workspace.addRows(converted.toTarget(), session.stageCopy(previous));
    }
    return workspace.resolveTable(table.name());
  }

  private void renameTable(BoundTable table, TableName newName) {
    MaterializedViews.checkNoViews(table);
    if (!newName.equals(table.name())) {
      needsCreation(newName, CreateMode.FAIL_IF_EXISTS);
    }
    // Moving a table into a readable dataset would otherwise disclose its rows.
    if (!Identifiers.normalize(newName.dataset())
        .equals(Identifiers.normalize(table.name().dataset()))) {
      workspace.getRights().checkReadable(table.name().dataset());
      policies.recordPolicyRead(table);
    }
    workspace.getReads().recordClientDefinitionRead(table);
    unsignedViews.signDependents(table.name());
    workspace.addDefinitionChange(new Change.RenameTable(table.toTarget(), newName));
  }

  private void dropUnusedTable(BoundTable table) {
    MaterializedViews.checkNoViews(table);
    dropTable(table);
  }

  private void dropTable(BoundTable table) {
    workspace.getReads().recordClientRead(table, RowPredicate.ALL_ROWS);
    unsignedViews.signDependents(table.name());
    workspace.addDefinitionChange(new Change.DropTable(table.toTarget()));
  }

  private void createView(DdlStatement.CreateView create) {
    TableName name = create.view();
    if (!needsCreation(name, create.mode())) {
      return;
    }
    Optional<Relation> existing = findRelation(name);
    Optional<Rollup> replacedRollup =
        existing.flatMap(relation -> releaseView(name, relation, create.isMaterialized()));
    String sql =
        create.columnNames().isEmpty()
            ? create.query().toString()
            : "SELECT * FROM (%s) AS v(%s)"
                .formatted(
                    create.query(),
                    String.join(", ", Lists.transform(create.columnNames(), Identifiers::quote)));
    // The PostgreSQL port would read the template in place of the view, and so miss its archive.
    String template = create.ttl() == null ? create.postgresTemplate() : "";
    String storedText = sql + template;
    ViewLimits.checkLength(name, storedText);
    ViewSignature signature =
        workspace
            .getEngine()
            .createViewSignature(workspace.getQueryContext(), name, sql, create.isTranslated());
    ViewLimits.checkTotalLength(workspace.getUnobservedSnapshot(), name, storedText, signature);
    String baseTable =
        create.isMaterialized()
            ? materializedViews.addRollup(name, sql, create.ttl(), replacedRollup)
            : "";
    workspace.addDefinitionChange(
        new Change.PutView(
            name, sql, create.maxLengths(), template, baseTable, existing.isPresent()));
    workspace.addDefinitionChange(new Change.SignView(name, signature));
    // Binding the view as readers will rejects bad SQL, unreadable tables and cycles.
    describeQuery("SELECT * FROM " + name.toSql());
    if (create.ttl() != null) {
      workspace.getEngine().checkArchivedView(workspace.getQueryContext(), name);
    }
  }

  private StatementDescription describeQuery(String sql) {
    StatementDescription description =
        workspace.getEngine().describe(workspace.getQueryContext(), sql);
    description.tables().forEach(workspace.getReads()::recordSchema);
    return description;
  }

  private void dropView(TableName name, DdlStatement.DropViews drop) {
    Optional<Relation> view = findRelation(name);
    if (view.isPresent()) {
      releaseView(name, view.get(), drop.isMaterialized())
          .filter(Rollup::hasArchive)
          .ifPresent(rollup -> archives.dropArchive(name.dataset(), rollup, drop.dropsArchives()));
      workspace.addDefinitionChange(new Change.DropView(name));
    } else if (!drop.ifExists()) {
      throw new LockstepException(
          ErrorCode.TABLE_NOT_FOUND, "view %s does not exist".formatted(name));
    }
  }

  /** Checks that {@code name} can be created, and returns false if {@code mode} skips that. */
  public boolean needsCreation(TableName name, CreateMode mode) {
    boolean exists = findRelation(name).isPresent();
    getDataset(name.dataset());
    checkNameLength(name.name());
    if (exists && mode == CreateMode.FAIL_IF_EXISTS) {
      throw createError("a table or view named %s already exists".formatted(name));
    }
    return !exists || mode == CreateMode.OR_REPLACE;
  }

  private Optional<BoundTable> findTable(TableName name, boolean mayBeAbsent) {
    return findRelation(name).isEmpty() && mayBeAbsent
        ? Optional.empty()
        : Optional.of(materializedViews.removeOrphanedRollups(workspace.resolveTable(name)));
  }

  /** Checks the right first, so that an error does not reveal which names exist. */
  private Optional<Relation> findRelation(TableName name) {
    workspace.checkWritable(name);
    return workspace.getSnapshot().findRelation(name);
  }

  private Optional<Dataset> findDataset(String name) {
    return workspace.getSnapshot().findDataset(name);
  }

  private Dataset getDataset(String name) {
    return findDataset(name)
        .orElseThrow(
            () ->
                new LockstepException(
                    ErrorCode.TABLE_NOT_FOUND,
                    "dataset '%s' does not exist; CREATE SCHEMA creates one".formatted(name)));
  }

  private long generateTableId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  /**
   * Checks the kind of a view that is being dropped or replaced, and removes and returns its
   * rollup.
   */
  private Optional<Rollup> releaseView(TableName name, Relation relation, boolean isMaterialized) {
    if (!(relation instanceof Relation.View view)) {
      throw createError(name + " is a table, not a view");
    }
    if (view.isMaterialized() != isMaterialized) {
      throw createError(
          name
              + (isMaterialized
                  ? " is not a materialized view; use DROP VIEW"
                  : " is a materialized view; use DROP MATERIALIZED VIEW"));
    }
    unsignedViews.signDependents(name);
    return isMaterialized ? materializedViews.removeRollup(name, view) : Optional.empty();
  }

  private static void checkNameLength(String name) {
    if (name.length() > MAX_NAME_LENGTH) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "a name has %d characters, but the limit is %d"
              .formatted(name.length(), MAX_NAME_LENGTH));
    }
  }

  private static LockstepException createError(String message) {
    return new LockstepException(ErrorCode.INVALID_SQL, message);
  }
}
