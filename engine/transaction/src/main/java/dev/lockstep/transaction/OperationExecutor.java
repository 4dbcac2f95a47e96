package dev.lockstep.transaction;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.TableTarget;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Definition;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.query.QueryContext;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.transaction.branch.BranchExecutor;
import dev.lockstep.transaction.branch.BranchWrites;
import dev.lockstep.transaction.branch.OpenBranch;
import dev.lockstep.transaction.ddl.DdlExecutor;
import dev.lockstep.transaction.dml.DmlExecutor;
import dev.lockstep.transaction.dml.HotRows;
import dev.lockstep.transaction.dml.RowExecutor;
import dev.lockstep.transaction.history.TableRestorer;
import dev.lockstep.transaction.history.VersionReverter;
import dev.lockstep.transaction.sql.BranchStatement;
import dev.lockstep.transaction.sql.CloneStatement;
import dev.lockstep.transaction.sql.DdlStatement;
import dev.lockstep.transaction.sql.DmlStatement;
import dev.lockstep.transaction.sql.SqlFragment;
import dev.lockstep.transaction.sql.Statement;
import dev.lockstep.transaction.sql.StatementParser;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.ReadTracker;
import dev.lockstep.transaction.workspace.TableSession;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Turns operations into the changes and reads of one workspace. */
final class OperationExecutor {
  private final Dependencies dependencies;
  private final Workspace workspace;
  private final @Nullable OpenBranch branch;
  private final RowLoader rowLoader;
  private final ImportLoader importLoader;
  private final RowExecutor rowExecutor;
  private final DmlExecutor dmlExecutor;
  private final DdlExecutor ddlExecutor;
  private final TableRestorer restorer;
  private final @Nullable PendingResults pendingResults;

  /** The columns that {@code unknown_columns=add} has added, by table id. */
  private final SetMultimap<Long, Integer> addedColumnIds = HashMultimap.create();

  /** {@code isPreview} is set if the workspace serves a query of the client's attempt. */
  OperationExecutor(
      Dependencies dependencies,
      Workspace workspace,
      @Nullable String clientAttemptId,
      @Nullable OpenBranch branch,
      boolean isPreview) {
    this.branch = branch;
    this.dependencies = dependencies;
    this.pendingResults =
        clientAttemptId != null && workspace.hasNumericBase()
            ? new PendingResults(dependencies, workspace, clientAttemptId, isPreview)
            : null;
    RandomGenerator random = dependencies.config().scheduler().getRandom();
    this.workspace = workspace;
    this.rowLoader = new RowLoader(dependencies, workspace, clientAttemptId);
    this.importLoader = new ImportLoader(dependencies, workspace);
    this.rowExecutor =
        new RowExecutor(workspace, (table, rows) -> rowLoader.loadRows(table, RowInput.of(rows)));
    this.dmlExecutor = new DmlExecutor(workspace);
    this.ddlExecutor = new DdlExecutor(workspace, random);
    this.restorer = new TableRestorer(workspace, ddlExecutor, dependencies.resolver());
  }

  /** See {@link RowLoader#openPrefetcher}. */
  TailPrefetcher openPrefetcher(List<Operation> operations) {
    return rowLoader.openPrefetcher(operations);
  }

  /** See {@link RowExecutor#deferReads}. */
  HotRows deferRowReads() {
    return rowExecutor.deferReads();
  }

  OptionalLong execute(Operation operation) {
    if (branch == null) {
      return executeOperation(operation);
    }
    switch (operation) {
      case Operation.Import _ -> throw BranchWrites.createRefusal("an import");
      case Operation.Restore _ -> throw BranchWrites.createRefusal("a restore");
      case Operation.MovePosition _ -> throw BranchWrites.createRefusal("a stream position");
      default -> {}
    }
    int changeCount = workspace.getChangeCount();
    OptionalLong rowCount = executeOperation(operation);
    BranchWrites.checkChanges(branch, workspace.listChangesAfter(changeCount));
    return rowCount;
  }

  private OptionalLong executeOperation(Operation operation) {
    if (pendingResults != null) {
      pendingResults.startOperation(operation);
    }
    return switch (operation) {
      case Operation.Append(var name, var rows) ->
          writeRows(checkKey(workspace.resolveWritableTable(name), false), rows);
      case Operation.Upsert(var name, var rows) ->
          writeRows(checkKey(workspace.resolveWritableTable(name), true), rows);
      case Operation.Overwrite(var name, String where, var rows) -> {
        var _ = deleteWhere(name, where);
        yield writeRows(workspace.resolveWritableTable(name), rows);
      }
      case Operation.Delete(var name, String where) -> deleteWhere(name, where);
      case Operation.Import(var name, var uris, var options) -> {
        BoundTable table = workspace.resolveWritableTable(name);
        yield evaluateOnce(
            () -> addFiles(table.toTarget(), importLoader.loadFiles(table, uris, options)));
      }
      case Operation.Restore(var names, _, var version, var ttl) ->
          evaluateOnce(
              () -> {
                restorer.restoreTables(names, version.getAsLong(), ttl);
                return OptionalLong.empty();
              });
      case Operation.Procedure procedure -> {
        procedure.body().accept(workspace, ddlExecutor);
        yield OptionalLong.empty();
      }
      case Operation.CheckSchema check -> checkSchema(check);
      case Operation.MovePosition(var change) -> {
        workspace.movePosition(change);
        yield OptionalLong.empty();
      }
      case Operation.Sql sql -> evaluateOnce(() -> executeSql(sql));
    };
  }

  private OptionalLong checkSchema(Operation.CheckSchema check) {
    BoundTable table = workspace.resolveWritableTable(check.table());
    if (table.id() != check.tableId() || table.schema().id() != check.schemaId()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "the definition of table %s has changed: expected table_id=%d and schema_id=%d, found %d and %d"
              .formatted(
                  table.name(),
                  check.tableId(),
                  check.schemaId(),
                  table.id(),
                  table.schema().id()));
    }
    // Extends the check to the commits after the snapshot.
    workspace.getReads().recordSchema(check.table());
    return OptionalLong.empty();
  }

  private OptionalLong deleteWhere(TableName name, String where) {
    return evaluateOnce(() -> dmlExecutor.deleteWhere(name, where));
  }

  private OptionalLong evaluateOnce(Supplier<OptionalLong> evaluation) {
    return pendingResults == null ? evaluation.get() : pendingResults.evaluateOnce(evaluation);
  }

  void declareRead(DeclaredRead read) {
    switch (read) {
      case DeclaredRead.Rows rows -> declareRows(rows);
      case DeclaredRead.Query query -> declareQuery(query);
    }
  }

  private void declareQuery(DeclaredRead.Query query) {
    ReadTracker reads = workspace.getReads();
    // A binding that fails returns no scans, but its error can depend on any schema so far.
    QueryContext context =
        workspace.getQueryContext(
            definition -> {
              reads.recordDefinition(definition);
              if (definition instanceof Definition.RelationName(var name)) {
                reads.recordSchema(name);
              }
            });
    try {
      reads.recordScans(workspace.getEngine().listScans(context, query.sql(), query.parameters()));
    } catch (LockstepException e) {
      if (!query.failed() || e.getCode().isRetryable()) {
        throw e;
      }
    }
  }

  private void declareRows(DeclaredRead.Rows read) {
    workspace.getRights().checkReadable(read.table().dataset());
    BoundTable table = workspace.resolveTable(read.table());
    SqlFragment where = SqlFragment.parse(read.where() == null ? "TRUE" : read.where());
    Optional<RowPredicate> predicate =
        workspace
            .getEngine()
            .bindPredicate(table.name(), table.schema(), where.toString(), /* now= */ null);
    if (predicate.isPresent()) {
      workspace.getReads().recordRead(table, predicate.get());
      return;
    }
    try (TableSession session = workspace.openSession(table)) {
      var rowCondition = session.bindRowCondition(table.name().name(), where);
      session.describe(
          session.bindSelect("SELECT 1 FROM %s WHERE (%s)".formatted(table.name().toSql(), where)));
      session.recordScans(rowCondition);
      // A volatile condition, such as one with now(), may have matched other rows for the writer.
      if (!session.isDeterministic()) {
        session
            .getScans()
            .forEach(
                scan ->
                    workspace
                        .getReads()
                        .recordRead(BoundTable.of(scan.table()), RowPredicate.ALL_ROWS));
      }
    }
  }

  private OptionalLong executeSql(Operation.Sql sql) {
    Operation.SqlOptions options = sql.options();
    Statement statement =
        options.translator() != null
            ? StatementParser.parse(
                options.translator().apply(workspace.getQueryContext()),
                List.of(),
                options.defaultDataset())
            : StatementParser.parse(
                sql.sql(),
                sql.parameters().stream().map(SqlLiterals::render).toList(),
                options.defaultDataset());
    return workspace.runStatement(
        context -> context.toBuilder().setDefaultDataset(options.defaultDataset()).build(),
        () ->
            switch (statement) {
              case CloneStatement _ when branch != null ->
                  throw BranchWrites.createRefusal("CLONE");
              case BranchStatement branchStatement -> executeBranchStatement(branchStatement);
              case CloneStatement clone -> {
                restorer.cloneTables(clone);
                yield OptionalLong.empty();
              }
              case DdlStatement ddl -> ddlExecutor.execute(ddl);
              case DmlStatement.Insert insert when options.outcomeListener() != null ->
                  dmlExecutor.executeInsert(insert, options.outcomeListener());
              case DmlStatement dml -> {
                OptionalLong rowCount = rowExecutor.tryExecute(dml);
                yield rowCount.isPresent()
                    ? rowCount
                    : dmlExecutor.execute(dml, options.countsDeletedRows());
              }
            });
  }

  private OptionalLong executeBranchStatement(BranchStatement statement) {
    if (branch != null) {
      throw BranchWrites.createRefusal(
          statement instanceof BranchStatement.RevertVersion
              ? "REVERT VERSION"
              : "a transaction that creates, drops or publishes a branch");
    }
    BranchExecutor branches =
        new BranchExecutor(
            workspace,
            dependencies.resolver(),
            dependencies.createBranchMonitor()::preparePublication);
    return switch (statement) {
      case BranchStatement.CreateBranch create -> {
        branches.createBranch(create);
        yield OptionalLong.empty();
      }
      case BranchStatement.DropBranch drop -> {
        branches.dropBranch(drop);
        yield OptionalLong.empty();
      }
      case BranchStatement.PublishBranch publish ->
          OptionalLong.of(branches.publishBranch(publish));
      case BranchStatement.RevertVersion(long version) ->
          OptionalLong.of(
              new VersionReverter(workspace, dependencies.resolver()).revertVersion(version));
    };
  }

  /** Returns {@code table} with the columns that {@code unknown_columns=add} requires. */
  private BoundTable addUnknownColumns(BoundTable table, RowInput rows) {
    if (!(rows instanceof RowInput.Unstaged(var source)) || !source.mayAddColumns()) {
      return table;
    }
    List<DdlStatement.Alteration> additions = new ArrayList<>();
    rowLoader
        .inferNewColumns(table, source, Set.copyOf(addedColumnIds.get(table.id())))
        .forEach(
            (name, type) ->
                additions.add(
                    new DdlStatement.AddColumn(
                        new DdlStatement.ColumnDefinition(
                            name, type, /* nullable= */ true, /* maxLength= */ 0),
                        /* ifNotExists= */ false)));
    if (additions.isEmpty()) {
      return table;
    }
    var _ =
        ddlExecutor.execute(
            new DdlStatement.AlterTable(table.name(), /* ifExists= */ false, additions));
    BoundTable altered = workspace.resolveWritableTable(table.name());
    List<Integer> columnIds = altered.schema().getColumnIds();
    addedColumnIds.putAll(
        altered.id(), columnIds.subList(table.schema().columns().size(), columnIds.size()));
    return altered;
  }

  private OptionalLong writeRows(BoundTable originalTable, RowInput rows) {
    BoundTable table = addUnknownColumns(originalTable, rows);
    List<StagedFile> files = rowLoader.loadRows(table, rows);
    if (table.schema().hasPrimaryKey() && !files.isEmpty()) {
      workspace.getReads().recordClientKeyRead(table);
    }
    // With the ids under which a client wrote its files, the sequencer refuses outdated ones.
    long tableId = rows instanceof RowInput.Staged staged ? staged.tableId() : table.id();
    int schemaId =
        files.stream().mapToInt(file -> file.file().schemaId()).min().orElse(table.schema().id());
    return addFiles(new TableTarget(table.name(), tableId, schemaId), files);
  }

  private OptionalLong addFiles(TableTarget target, List<StagedFile> files) {
    workspace.addRows(target, files);
    return OptionalLong.of(files.stream().mapToLong(file -> file.file().rowCount()).sum());
  }

  private static BoundTable checkKey(BoundTable table, boolean needsPrimaryKey) {
    if (table.schema().hasPrimaryKey() != needsPrimaryKey) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          needsPrimaryKey
              ? "table %s has no primary key, so use append, not upsert".formatted(table.name())
              : "table %s has a primary key, so use upsert, not append".formatted(table.name()));
    }
    return table;
  }
}
