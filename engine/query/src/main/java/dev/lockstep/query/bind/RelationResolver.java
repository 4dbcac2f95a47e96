package dev.lockstep.query.bind;

import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.root.Snapshot;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.query.AccessPolicy;
import dev.lockstep.query.QueryContext;
import dev.lockstep.query.sql.Scan;
import dev.lockstep.query.sql.Template;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Turns names into the relations that a reader may see. Executors and system tables look up no name
 * in the snapshot themselves. Use one resolver for each statement. Not thread-safe.
 */
public final class RelationResolver {
  private final Snapshot snapshot;
  private final AccessPolicy policy;

  public RelationResolver(QueryContext context) {
    this.snapshot = context.snapshot();
    this.policy = context.accessPolicy();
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
      return Optional.of(new AuthorizedTable(table));
    }
    return snapshot.findRelation(name).orElse(null) instanceof Relation.View view
        ? Optional.of(new AuthorizedRelation.View(view.sql()))
        : Optional.empty();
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
    return new AuthorizedTable(table);
  }

  public List<Dataset> listDatasets() {
    return snapshot.listDatasets().stream().filter(dataset -> canRead(dataset.name())).toList();
  }

  /** Returns the tables and views of one of {@link #listDatasets}. */
  public List<Relation> listRelations(Dataset dataset) {
    return snapshot.listRelations(dataset);
  }

  /** Returns the tables of one of {@link #listDatasets}. */
  public List<AuthorizedTable> listTables(Dataset dataset) {
    return snapshot.listTables(dataset).stream().map(AuthorizedTable::new).toList();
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
        "table %s does not exist at version %d".formatted(name, snapshot.getBaseVersion()));
  }

  private boolean canRead(String dataset) {
    return policy.canRead(Identifiers.normalize(dataset));
  }
}
