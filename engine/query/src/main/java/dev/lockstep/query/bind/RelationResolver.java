package dev.lockstep.query.bind;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.executor.rollup.ArchiveDefinition;
import dev.lockstep.format.filter.Filter;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.sql.name.Scan;
import dev.lockstep.query.sql.template.Template;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns names into the relations that a reader may see. Executors and system tables look up no name
 * in the snapshot themselves. Use one resolver for each statement. Not thread-safe.
 */
public final class RelationResolver {
  private final Snapshot snapshot;
  private final AccessPolicy policy;
  private final @Nullable RowPolicies rowPolicies;

  public RelationResolver(QueryContext context) {
    this.snapshot = context.snapshot();
    this.policy = context.accessPolicy();
    this.rowPolicies = policy.findTenant().map(RowPolicies::new).orElse(null);
  }

  static TableName qualifyName(Scan scan, @Nullable String defaultDataset) {
    String dataset = scan.dataset() == null ? defaultDataset : scan.dataset();
    if (dataset == null) {
      throw new LockstepException(
          ErrorCode.TABLE_NOT_FOUND,
          "table %s does not exist; name a table as dataset.table".formatted(scan.name()));
    }
    return new TableName(dataset, scan.name());
  }

  /** Checks the right first, so that {@code PERMISSION_DENIED} does not tell which names exist. */
  Optional<AuthorizedRelation> findRelation(TableName name) {
    if (!canRead(name.dataset())) {
      throw new LockstepException(
          ErrorCode.PERMISSION_DENIED,
          "reading dataset %s is not permitted".formatted(name.dataset()));
    }
    Table table = snapshot.findTable(name).orElse(null);
    if (table != null) {
      return authorizeTable(table).map(AuthorizedRelation.class::cast);
    }
    return snapshot
        .findRelation(name)
        .flatMap(RelationResolver::findView)
        .map(view -> new AuthorizedRelation.View(view.sql(), view.signature()));
  }

  /** Returns empty for a table. No name or listing of relations finds the other kinds. */
  public static Optional<Relation.View> findView(Relation relation) {
    return switch (relation) {
      case Relation.View view -> Optional.of(view);
      case Relation.TableLink _ -> Optional.empty();
      case Relation.Policies _, Relation.Position _ ->
          throw new IllegalArgumentException("not a table or view: relation=" + relation);
    };
  }

  AuthorizedRelation getRelation(TableName name) {
    return findRelation(name).orElseThrow(() -> createNotFoundError(name));
  }

  /** Returns empty for a view or a system table too. */
  public Optional<AuthorizedTable> findTable(TableName name) {
    if (InformationSchema.contains(name)) {
      return Optional.empty();
    }
    return findRelation(name)
        .filter(AuthorizedTable.class::isInstance)
        .map(AuthorizedTable.class::cast);
  }

  /** Returns the schema of a table, for a caller whose result depends on all of it. */
  Optional<TableSchema> findSchema(TableName name) {
    return findRelation(name).flatMap(_ -> snapshot.findSchema(name));
  }

  /** Authorizes all rows for trusted SQL, whose caller has checked the right to the dataset. */
  public AuthorizedTable authorizeUnrestricted(Table table) {
    policy.checkUnrestricted("an internal scan");
    return new AuthorizedTable(table, Filter.all());
  }

  private Optional<AuthorizedTable> authorizeTable(Table table) {
    return rowPolicies == null
        ? Optional.of(new AuthorizedTable(table, Filter.all()))
        : rowPolicies.findRowFilter(table).map(filter -> new AuthorizedTable(table, filter));
  }

  /** Returns the archive of a view of {@code source}, with the same policies. */
  AuthorizedTable authorizeArchive(AuthorizedTable source, Rollup rollup) {
    String dataset = source.table().getName().dataset();
    // The archive's other column ids mean something else in the table.
    if (!ArchiveDefinition.of(rollup).getKeyColumnIds().containsAll(source.getPolicyColumnIds())) {
      throw new LockstepException(
          ErrorCode.PERMISSION_DENIED,
          "a policy tests a column that is no key of view %s.%s"
              .formatted(dataset, rollup.viewName()));
    }
    return source.replaceTable(snapshot.getTable(rollup.getArchiveName(dataset)));
  }

  /** Returns the expression after TTL in the definition of {@code view}, which is readable. */
  Optional<String> findViewTtl(TableName view) {
    return snapshot
        .findRollup(view)
        .filter(Rollup::hasArchive)
        .flatMap(
            rollup ->
                snapshot
                    .findSchema(rollup.getArchiveName(view.dataset()))
                    .flatMap(TableSchema::findTtl)
                    .map(ttl -> ttl.toSql(rollup.ttlKeyName())));
  }

  /** Returns the stored spelling of the name of a table or view. */
  public Optional<String> findStoredName(TableName name) {
    return findRelation(name).flatMap(_ -> snapshot.findRelation(name)).map(Relation::name);
  }

  AccessPolicy getAccessPolicy() {
    return policy;
  }

  List<Relation.Policies> listPolicies(Dataset dataset) {
    return snapshot.listPolicies(dataset);
  }

  /** On a cold node, fetches the schemas of a dataset's tables in two rounds. */
  void prefetchSchemas(Dataset dataset) {
    Table.prefetchSchemas(snapshot.getReader(), snapshot.listTables(dataset));
  }

  Relation.Policies getPolicies(String dataset, long tableId) {
    return snapshot.getPolicies(dataset, tableId);
  }

  Relation getDefinition(TableName name) {
    return findRelation(name)
        .flatMap(_ -> snapshot.findRelation(name))
        .orElseThrow(() -> createNotFoundError(name));
  }

  public List<Dataset> listDatasets() {
    return snapshot.listDatasets().stream()
        .filter(dataset -> canRead(dataset.name()))
        .filter(dataset -> rowPolicies == null || rowPolicies.hasPolicy(dataset.name()))
        .toList();
  }

  /**
   * Returns the tables and views of one of {@link #listDatasets}.
   *
   * @param isViewReadable decides which views a tenant sees
   */
  public List<Relation> listRelations(Dataset dataset, Predicate<TableName> isViewReadable) {
    return snapshot.listRelations(dataset).stream()
        .filter(relation -> !snapshot.isArchive(new TableName(dataset.name(), relation.name())))
        .filter(
            relation -> {
              if (rowPolicies == null) {
                return true;
              }
              TableName name = new TableName(dataset.name(), relation.name());
              return findView(relation).isPresent()
                  ? isViewReadable.test(name)
                  : findTable(name).isPresent();
            })
        .toList();
  }

  /** Returns the tables of one of {@link #listDatasets}. */
  public List<AuthorizedTable> listTables(Dataset dataset) {
    return snapshot.listTables(dataset).stream()
        .filter(table -> !snapshot.isArchive(table.getName()))
        .flatMap(table -> authorizeTable(table).stream())
        .toList();
  }

  /** Returns the names in {@code template} whose datasets are readable. */
  List<TableName> listReadableNames(Template template, @Nullable String defaultDataset) {
    List<TableName> names = new ArrayList<>();
    for (Scan scan : template.scans()) {
      String dataset = scan.dataset() == null ? defaultDataset : scan.dataset();
      if (dataset != null && canRead(dataset)) {
        names.add(new TableName(dataset, scan.name()));
      }
    }
    return names;
  }

  /** On a cold node, fetches the metadata of all tables together instead of one after another. */
  void prefetchTables(Template template, @Nullable String defaultDataset) {
    if (template.scans().size() > 1) {
      snapshot.prefetchTables(listReadableNames(template, defaultDataset));
    }
  }

  LockstepException createNotFoundError(TableName name) {
    return new LockstepException(
        ErrorCode.TABLE_NOT_FOUND,
        "table %s does not exist at version %d%s"
            .formatted(
                name,
                snapshot.getBaseVersion(),
                rowPolicies == null ? "" : ", or no policy applies to it"));
  }

  /**
   * Returns the error for {@code failure} inside {@code view}. A tenant's names no hidden source.
   */
  LockstepException translateViewError(TableName view, LockstepException failure) {
    if (rowPolicies == null) {
      return failure;
    }
    return switch (failure.getCode()) {
      case TABLE_NOT_FOUND -> createNotFoundError(view);
      case PERMISSION_DENIED ->
          new LockstepException(
              ErrorCode.PERMISSION_DENIED,
              "reading a source of view %s is not permitted".formatted(view));
      default -> failure;
    };
  }

  private boolean canRead(String dataset) {
    return policy.canRead(Identifiers.normalize(dataset));
  }
}
