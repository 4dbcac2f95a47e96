package dev.lockstep.iceberg.importer;

import com.google.common.base.Ascii;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.LeafColumns;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableProperties;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Ttl;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.format.table.Table;
import dev.lockstep.transaction.ddl.DdlExecutor;
import dev.lockstep.transaction.sql.DdlStatement;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * The table that collects the files of an import until it replaces the target. It is the import's
 * only state, so cleanup, backups and a rerun need nothing else.
 */
final class StagingTable {
  private static final String NAME_SUFFIX = "$import";

  private final TableName target;
  private final TableName name;
  private final List<Column> columns;
  private final int lastFieldId;
  private long id;

  StagingTable(TableName target, List<Column> columns, int lastFieldId) {
    this.lastFieldId = lastFieldId;
    this.target = target;
    this.name = new TableName(target.dataset(), target.name() + NAME_SUFFIX);
    this.columns = columns;
  }

  TableName getName() {
    return name;
  }

  long getId() {
    return id;
  }

  Table getTable(Snapshot snapshot) {
    return getTable(snapshot, name, id);
  }

  static Table getTable(Snapshot snapshot, TableName name, long id) {
    return snapshot
        .findTable(name)
        .filter(table -> table.getId() == id)
        .orElseThrow(
            () ->
                new LockstepException(
                    ErrorCode.INVALID_REQUEST,
                    "table %s was dropped, or another import has taken it over".formatted(name)));
  }

  /** Returns whether the column ids of {@code table} are the field ids of an Iceberg table. */
  private static boolean isImported(Table table) {
    return !table.listEntries(_ -> true, entry -> SourceMark.find(entry).isPresent(), 1).isEmpty();
  }

  /**
   * Starts from the entries of an interrupted run, or else from those of the target. The new id
   * refuses the batches of any earlier run.
   */
  void createTable(Workspace workspace, DdlExecutor ddl) {
    Snapshot base = workspace.getSnapshot();
    Optional<Table> source = base.findTable(name).filter(table -> table.countFiles() > 0);
    if (source.isPresent() && !isImported(source.get())) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "an import needs the name %s, but that table has other rows; rename it".formatted(name));
    }
    ddl.createDataset(name.dataset(), /* ifNotExists= */ true);
    var _ = ddl.needsCreation(name, DdlStatement.CreateMode.OR_REPLACE);
    // Without clustering or a TTL, maintenance leaves the entries as they are.
    BoundTable table = ddl.replaceTable(name, createSchema(base, List.of(), TableProperties.NONE));
    source
        .or(() -> base.findTable(target).filter(StagingTable::isImported))
        .filter(found -> describesAllFields(found.getSchema()))
        .ifPresent(found -> shareEntries(workspace, found, table));
    id = table.id();
  }

  /**
   * Entries lack the fields that had been dropped when they were imported, and copies have the
   * types of that time.
   */
  private boolean describesAllFields(TableSchema schema) {
    return LeafColumns.listLeaves(columns).stream()
        .allMatch(
            leaf ->
                schema
                    .findColumn(leaf.id())
                    .map(old -> old.type().canWidenTo(leaf.type()))
                    .orElse(leaf.id() > schema.lastColumnId()));
  }

  /** No reader has a use for the staging table, so no cache needs to notice the change. */
  void removeEntries(Workspace workspace, List<FileEntry.Key> keys) {
    BoundTable table = BoundTable.of(getTable(workspace.getSnapshot()));
    workspace.addDefinitionChange(
        new Change.Compact(table.toTarget(), workspace.getBaseVersion(), keys, List.of()));
  }

  /** Gives the target the entries of {@code staged}, and drops the staging table. */
  void publishTable(Workspace workspace, DdlExecutor ddl, Table staged) {
    Table current = getTable(workspace.getSnapshot());
    if (current.getContentVersion() != staged.getContentVersion()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "another commit has changed table %s; run the import again".formatted(name));
    }
    workspace.getReads().recordRead(BoundTable.of(current), RowPredicate.ALL_ROWS);
    shareEntries(workspace, current, replaceTarget(workspace, ddl));
    var _ = ddl.execute(new DdlStatement.DropTables(List.of(name), /* ifExists= */ false));
  }

  /** Replaces the target with an empty table that keeps its clustering, TTL, views and policies. */
  BoundTable replaceTarget(Workspace workspace, DdlExecutor ddl) {
    ddl.createDataset(target.dataset(), /* ifNotExists= */ true);
    var _ = ddl.needsCreation(target, DdlStatement.CreateMode.OR_REPLACE);
    Snapshot base = workspace.getSnapshot();
    Table previous = base.findTable(target).orElse(null);
    if (previous == null) {
      return ddl.replaceTable(target, createSchema(base, List.of(), TableProperties.NONE));
    }
    TableSchema schema = previous.getSchema();
    if (schema.hasPrimaryKey()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "table %s has a primary key; import into another table, and upsert from that"
              .formatted(target));
    }
    if (!schema.listArchivedRollups().isEmpty()) {
      throw new LockstepException(
          ErrorCode.INVALID_REQUEST,
          "table %s has a materialized view with a TTL, which would count the expired rows again; create that view after the last import"
              .formatted(target));
    }
    boolean matchesById = isImported(previous);
    IntUnaryOperator mapId =
        columnId -> findSuccessor(schema.getColumn(columnId), matchesById).id();
    TableSchema successor =
        createSchema(
            base,
            schema.clustering().stream().map(mapId::applyAsInt).toList(),
            TableProperties.NONE.withTtl(
                schema
                    .findTtl()
                    .map(
                        ttl ->
                            new Ttl(mapId.applyAsInt(ttl.columnId()), ttl.unitCount(), ttl.unit()))
                    .orElse(null)));
    ddl.checkDependents(BoundTable.of(previous), successor, matchesById);
    return ddl.replaceTable(target, successor);
  }

  private Column findSuccessor(Column column, boolean matchesById) {
    return columns.stream()
        .filter(
            candidate ->
                matchesById
                    ? candidate.id() == column.id()
                    : Ascii.equalsIgnoreCase(candidate.name(), column.name()))
        .filter(candidate -> column.type().canWidenTo(candidate.type()))
        .findFirst()
        .orElseThrow(
            () ->
                new LockstepException(
                    ErrorCode.INVALID_REQUEST,
                    "the clustering or TTL of table %s uses column '%s' of type %s, which the Iceberg table lacks"
                        .formatted(target, column.name(), column.type())));
  }

  /** The schema follows those of both tables, whose entries name their ids. */
  private TableSchema createSchema(
      Snapshot base, List<Integer> clustering, TableProperties properties) {
    int schemaId = 1;
    int lastColumnId = lastFieldId;
    for (TableName predecessor : List.of(name, target)) {
      Optional<TableSchema> schema = base.findSchema(predecessor);
      schemaId = Math.max(schemaId, schema.map(TableSchema::id).orElse(0) + 1);
      lastColumnId = Math.max(lastColumnId, schema.map(TableSchema::lastColumnId).orElse(0));
    }
    return new TableSchema(
        schemaId, schemaId, lastColumnId, columns, List.of(), clustering, 0, List.of(), properties);
  }

  private static void shareEntries(Workspace workspace, Table source, BoundTable table) {
    workspace.addDefinitionChange(
        Change.RestoreEntries.shareIndex(table.toTarget(), source, workspace.getBaseVersion()));
  }
}
