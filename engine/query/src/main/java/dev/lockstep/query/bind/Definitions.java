package dev.lockstep.query.bind;

import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.schema.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** The rows of {@code information_schema.definitions} and of SHOW CREATE TABLE. */
final class Definitions {
  private static final int DATASET_LEVEL = 0;
  private static final int TABLE_LEVEL = 1;

  private final RelationResolver resolver;
  private final Function<TableName, Optional<LockstepException>> viewChecker;
  private final Function<TableName, List<TableName>> sourceLister;
  private final Map<TableName, Integer> levelsByName = new HashMap<>();

  /**
   * Creates the definitions of one statement.
   *
   * @param viewChecker returns why a view cannot be read
   * @param sourceLister returns the tables and views that a readable view depends on
   */
  Definitions(
      RelationResolver resolver,
      Function<TableName, Optional<LockstepException>> viewChecker,
      Function<TableName, List<TableName>> sourceLister) {
    this.resolver = resolver;
    this.viewChecker = viewChecker;
    this.sourceLister = sourceLister;
  }

  static SystemTable declareTable() {
    return SystemTable.declare(
        "table_schema",
        "table_name",
        "object_type",
        "creation_order#",
        "error",
        "create_statement");
  }

  SystemTable showStatement(TableName name) {
    resolver.getAccessPolicy().checkUnrestricted("SHOW CREATE TABLE");
    if (InformationSchema.contains(name)) {
      throw resolver.createNotFoundError(name);
    }
    Relation relation = resolver.getDefinition(name);
    SystemTable result = SystemTable.declare("create_statement");
    result.addRow(renderRelation(new TableName(name.dataset(), relation.name()), relation));
    return result;
  }

  void addDataset(SystemTable result, Dataset dataset) {
    resolver.prefetchSchemas(dataset);
    result.addRow(
        dataset.name(),
        null,
        "SCHEMA",
        DATASET_LEVEL,
        null,
        CreateStatements.renderDataset(
            dataset.name(), resolver.getPolicies(dataset.name(), Relation.Policies.ALL_TABLES)));
  }

  void addRelation(SystemTable result, TableName name, Relation relation) {
    Optional<Relation.View> view = RelationResolver.findView(relation);
    Optional<LockstepException> error = view.flatMap(_ -> viewChecker.apply(name));
    result.addRow(
        name.dataset(),
        name.name(),
        view.map(found -> found.isMaterialized() ? "MATERIALIZED VIEW" : "VIEW").orElse("TABLE"),
        error.isPresent() ? null : computeLevel(name),
        error.map(LockstepException::getMessage).orElse(null),
        renderRelation(name, relation));
  }

  /** A readable view has no cycle, and its depth is limited. */
  private int computeLevel(TableName name) {
    Integer level = levelsByName.get(name);
    if (level == null) {
      level =
          RelationResolver.findView(resolver.getDefinition(name)).isEmpty()
              ? TABLE_LEVEL
              : 1
                  + sourceLister.apply(name).stream()
                      .filter(source -> !source.equals(name))
                      .filter(source -> resolver.findRelation(source).isPresent())
                      .mapToInt(this::computeLevel)
                      .max()
                      .orElse(TABLE_LEVEL);
      levelsByName.put(name, level);
    }
    return level;
  }

  private String renderRelation(TableName name, Relation relation) {
    Optional<Relation.View> view = RelationResolver.findView(relation);
    if (view.isPresent()) {
      return CreateStatements.renderView(name, view.get(), resolver.findViewTtl(name));
    }
    long tableId = resolver.findTable(name).orElseThrow().table().getId();
    return CreateStatements.renderTable(
        name,
        resolver.findSchema(name).orElseThrow(),
        resolver.getPolicies(name.dataset(), tableId));
  }
}
