package dev.lockstep.transaction.ddl;

import com.google.common.collect.Iterables;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.executor.rollup.ArchiveDefinition;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.filter.RowPredicate;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Ttl;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.DefinedRollup;
import dev.lockstep.query.predicate.PolicyCondition;
import dev.lockstep.transaction.sql.DdlStatement;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.Workspace;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.LongSupplier;

/**
 * Creates and drops the archives of materialized views, and keeps their tables fit for them. An
 * archive is a table of groups, whose TTL is that of its view. See journal/view-archives.md.
 */
record ViewArchives(Workspace workspace, LongSupplier tableIds) {
  /** Returns the schema of the archive of {@code rollup}, a new view of {@code table}. */
  TableSchema defineArchive(
      BoundTable table, Rollup rollup, DefinedRollup defined, DdlStatement.SetTtl ttl) {
    TableName view = new TableName(table.name().dataset(), rollup.viewName());
    ArchiveDefinition definition = ArchiveDefinition.of(rollup);
    Integer keyId = defined.keyIdsByName().get(Identifiers.normalize(ttl.column()));
    if (keyId == null || definition.findBucketedColumn(keyId).isEmpty()) {
      throw createError(
          "the TTL of view %s needs a key that is a time bucket of one column, such as date_trunc('day', t), but '%s' is none"
              .formatted(view, ttl.column()));
    }
    TableSchema schema = definition.createSchema(table.schema(), keyId);
    return new PropertyDefinitions(view, schema)
        .setTtl(
            new DdlStatement.SetTtl(schema.getColumn(keyId).name(), ttl.unitCount(), ttl.unit()));
  }

  /** Creates an empty archive. Call it before the table has {@code rollup}. */
  void createArchive(String dataset, Rollup rollup, TableSchema schema) {
    TableName name = rollup.getArchiveName(dataset);
    if (workspace.getSnapshot().findRelation(name).isPresent()) {
      throw createError(
          "a table or view named %s already exists, and the view's archive needs that name"
              .formatted(name));
    }
    workspace.addDefinitionChange(new Change.CreateTable(name, tableIds.getAsLong(), schema));
  }

  void replaceTtl(String dataset, Rollup rollup, TableSchema newSchema) {
    BoundTable archive = workspace.resolveTable(rollup.getArchiveName(dataset));
    workspace.addDefinitionChange(
        new Change.AlterTable(
            archive.toTarget(), archive.schema().replaceProperties(newSchema.properties())));
  }

  /** Drops the archive of {@code rollup}, which must be empty unless {@code dropsGroups}. */
  void dropArchive(String dataset, Rollup rollup, boolean dropsGroups) {
    Table archive = workspace.getSnapshot().getTable(rollup.getArchiveName(dataset));
    if (!dropsGroups) {
      checkEmpty(archive, new TableName(dataset, rollup.viewName()));
    }
    workspace.addDefinitionChange(new Change.DropTable(BoundTable.of(archive).toTarget()));
  }

  /** The commit then conflicts with an expiry that gives the archive its first groups. */
  void checkEmpty(Table archive, TableName view) {
    workspace.getReads().recordRead(BoundTable.of(archive), RowPredicate.ALL_ROWS);
    if (archive.findSummary().filter(summary -> summary.rowCount() > 0).isPresent()) {
      throw createError(
          "materialized view %1$s has the only totals of expired rows; to discard them, run DROP MATERIALIZED VIEW %1$s WITH ARCHIVE"
              .formatted(view));
    }
  }

  /** Replaces the archive of {@code rollup} with an empty one, which has the same TTL. */
  BoundTable clearArchive(String dataset, Rollup rollup) {
    BoundTable archive = workspace.resolveTable(rollup.getArchiveName(dataset));
    workspace.addDefinitionChange(new Change.DropTable(archive.toTarget()));
    workspace.addDefinitionChange(
        new Change.CreateTable(archive.name(), tableIds.getAsLong(), archive.schema()));
    return workspace.resolveTable(archive.name());
  }

  /** Refuses {@code table} if its key, its TTL or a policy does not fit one of its archives. */
  void checkTable(BoundTable table) {
    for (Rollup rollup : table.schema().listArchivedRollups()) {
      String dataset = table.name().dataset();
      TableName view = new TableName(dataset, rollup.viewName());
      if (table.schema().hasPrimaryKey()) {
        throw createError(
            "view %s has a TTL, so its table %s cannot have a primary key: an upsert could not replace an expired row"
                .formatted(view, table.name()));
      }
      TableSchema archive = workspace.resolveTable(rollup.getArchiveName(dataset)).schema();
      OptionalInt bucketedId =
          ArchiveDefinition.of(rollup)
              .findBucketedColumn(archive.findTtl().orElseThrow().columnId());
      Ttl ttl = table.schema().properties().ttl();
      if (ttl != null && !bucketedId.equals(OptionalInt.of(ttl.columnId()))) {
        throw createError(
            "the TTL of view %s must use a bucket of '%s', the TTL column of table %s"
                .formatted(view, table.schema().getColumn(ttl.columnId()).name(), table.name()));
      }
      Map.Entry<String, String> policy =
          Iterables.find(
              new PolicyDefinitions(workspace).listPolicies(dataset, table.id()),
              candidate -> {
                PolicyCondition condition = PolicyCondition.parse(candidate.getValue());
                return condition.appliesTo(table.schema()) && !condition.appliesTo(archive);
              },
              null);
      if (policy != null) {
        throw createError(
            "policy %s tests a column that is no key of view %s, so it could not filter the view's expired rows"
                .formatted(policy.getKey(), view));
      }
    }
  }

  private static LockstepException createError(String message) {
    return new LockstepException(ErrorCode.INVALID_SQL, message);
  }
}
