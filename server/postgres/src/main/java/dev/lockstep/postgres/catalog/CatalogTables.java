package dev.lockstep.postgres.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.root.Dataset;
import dev.lockstep.format.root.Relation;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.Table;
import dev.lockstep.postgres.type.PostgresType;
import dev.lockstep.postgres.type.ScalarType;
import dev.lockstep.postgres.wire.SqlState;
import dev.lockstep.query.bind.AuthorizedTable;
import dev.lockstep.query.bind.RelationResolver;
import dev.lockstep.server.json.Json;
import dev.lockstep.sql.ResultColumn;
import dev.lockstep.sql.SqlLiterals;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Fills the base tables of {@code pg_catalog.sql}. This is the only source of their rows, and it
 * lists only datasets that the token may read. Not thread-safe.
 */
final class CatalogTables {
  private static final int MAX_ROW_COUNT = 3_000_000;
  private static final int FIRST_USER_OID = 16_384;

  /** A table takes three OIDs: its own, and those of its key's index and constraint. */
  private static final int OIDS_PER_OBJECT = 3;

  private static final int OBJECT_SLOT_COUNT =
      (Integer.MAX_VALUE - FIRST_USER_OID) / OIDS_PER_OBJECT;
  private static final Set<ErrorCode> BROKEN_VIEW_CODES =
      Set.of(ErrorCode.INVALID_SQL, ErrorCode.TABLE_NOT_FOUND, ErrorCode.PERMISSION_DENIED);

  private final CatalogEnvironment environment;
  private final RelationResolver resolver;
  private final Map<String, Integer> oidsByName = new HashMap<>();
  private final Set<Integer> usedSlots = new HashSet<>();

  CatalogTables(CatalogEnvironment environment) {
    this.environment = environment;
    this.resolver = new RelationResolver(environment.context());
  }

  /** Returns the statements that create {@code definition} with its content. */
  String renderDefinition(Definitions.Definition definition) {
    if (definition.isTable()) {
      return definition.sql() + ";" + renderInsert(definition);
    }
    ObjectNode settings = Json.createObject();
    environment.settings().forEach((name, value) -> settings.put(Ascii.toLowerCase(name), value));
    return definition
        .sql()
        .replace("$process_id", Integer.toString(environment.processId()))
        .replace("$settings", SqlLiterals.quote(settings.toString()));
  }

  /** One JSON literal spares the engine from parsing and binding an expression for each value. */
  private String renderInsert(Definitions.Definition table) {
    ArrayNode rows = Json.MAPPER.createArrayNode();
    switch (table.name()) {
      case "lockstep_types" -> addTypes(rows);
      case "lockstep_statements" ->
          environment
              .runningStatements()
              .get()
              .forEach(
                  statement ->
                      rows.addArray()
                          .add(statement.getProcessId())
                          .add(statement.getTokenId())
                          .add(Instant.now().minusMillis(statement.getElapsedMillis()).toString())
                          .add(statement.getSql()));
      case "lockstep_schemas" ->
          resolver.listDatasets().forEach(dataset -> addSchema(rows, dataset));
      case "lockstep_relations" ->
          resolver.listDatasets().forEach(dataset -> addRelations(rows, dataset));
      case "lockstep_system_relations", "lockstep_system_types" ->
          Definitions.readResource(table.name() + ".csv")
              .lines()
              .forEach(line -> Splitter.on(',').split(line).forEach(rows.addArray()::add));
      case "lockstep_keyed_tables" ->
          resolver.listDatasets().forEach(dataset -> addKeyedTables(rows, dataset));
      case "lockstep_columns" ->
          resolver.listDatasets().forEach(dataset -> addColumns(rows, dataset));
      default ->
          throw new IllegalArgumentException("no rows are defined for table " + table.name());
    }
    if (rows.isEmpty()) {
      return "";
    }
    return "INSERT INTO %s SELECT %s FROM (SELECT unnest(from_json(%s, '[[\"VARCHAR\"]]')) AS fields)"
        .formatted(
            table.name(),
            IntStream.rangeClosed(1, rows.get(0).size())
                .mapToObj(position -> "fields[" + position + "]")
                .collect(joining(", ")),
            SqlLiterals.quote(rows.toString()));
  }

  private List<Relation> listRelations(Dataset dataset) {
    return resolver.listRelations(dataset, view -> !describeView(view).isEmpty());
  }

  private List<Table> listTables(Dataset dataset) {
    return Lists.transform(resolver.listTables(dataset), AuthorizedTable::table);
  }

  private static void addTypes(ArrayNode rows) {
    for (ScalarType type : ScalarType.values()) {
      rows.addArray()
          .add(type.getOid())
          .add(type.getArrayOid())
          .add(type.getCatalogName())
          .add(type.getSqlName())
          .add(type.getLength())
          .add(String.valueOf(type.getCategory()));
    }
  }

  private void addSchema(ArrayNode rows, Dataset dataset) {
    List<String> path = Lists.transform(environment.searchPath(), Identifiers::normalize);
    rows.addArray()
        .add(assignOid(Identifiers.quote(dataset.name())))
        .add(dataset.name())
        .add(environment.grants().canWrite(dataset.name()))
        .add(
            path.isEmpty()
                ? null
                : Integer.valueOf(path.indexOf(Identifiers.normalize(dataset.name())) + 1));
  }

  private void addRelations(ArrayNode rows, Dataset dataset) {
    for (Relation relation : listRelations(dataset)) {
      checkRowCount(rows);
      rows.addArray()
          .add(assignOid(new TableName(dataset.name(), relation.name()).toSql()))
          .add(assignOid(Identifiers.quote(dataset.name())))
          .add(relation.name())
          .add(RelationResolver.findView(relation).map(Relation.View::sql).orElse(null))
          .add(
              RelationResolver.findView(relation)
                  .map(view -> view.isMaterialized() ? "m" : "v")
                  .orElse("r"));
    }
  }

  private void addKeyedTables(ArrayNode rows, Dataset dataset) {
    for (Table table : listTables(dataset)) {
      if (table.getSchema().hasPrimaryKey()) {
        rows.addArray().add(assignOid(table.getName().toSql()));
      }
    }
  }

  private void addColumns(ArrayNode rows, Dataset dataset) {
    for (Table table : listTables(dataset)) {
      TableSchema schema = table.getSchema();
      int position = 0;
      for (Column column : schema.declaredColumns()) {
        addColumn(
                rows,
                table.getName(),
                ++position,
                new ResultColumn(column.name(), column.type().toString()),
                column.maxLength())
            .add(column.nullable())
            .add(schema.primaryKey().indexOf(column.id()) + 1);
      }
    }
    for (Relation relation : listRelations(dataset)) {
      Relation.View definition = RelationResolver.findView(relation).orElse(null);
      if (definition != null) {
        TableName view = new TableName(dataset.name(), relation.name());
        int position = 0;
        for (ResultColumn column : describeView(view)) {
          int maxLength = definition.getMaxLength(position);
          addColumn(rows, view, ++position, column, maxLength).add(true).add(0);
        }
      }
    }
  }

  private ArrayNode addColumn(
      ArrayNode rows, TableName relation, int position, ResultColumn column, int maxLength) {
    checkRowCount(rows);
    PostgresType type = PostgresType.fromEngineName(column.type());
    return rows.addArray()
        .add(assignOid(relation.toSql()))
        .add(position)
        .add(column.name())
        .add(type.getOid())
        .add(maxLength > 0 ? maxLength + PostgresType.MODIFIER_OFFSET : type.modifier());
  }

  /** Returns no columns for a broken or unreadable view, which must not hide everything else. */
  private List<ResultColumn> describeView(TableName view) {
    try {
      return environment.engine().describe(environment.context(), "FROM " + view.toSql()).columns();
    } catch (LockstepException e) {
      if (!BROKEN_VIEW_CODES.contains(e.getCode())) {
        throw e;
      }
      return List.of();
    }
  }

  private static void checkRowCount(ArrayNode rows) {
    if (rows.size() == MAX_ROW_COUNT) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "pg_catalog has more than %d rows; use a token for fewer datasets", MAX_ROW_COUNT);
    }
  }

  /**
   * Derives an OID from a name, because clients carry OIDs from one statement to the next. Objects
   * are listed in name order, so a hash collision also resolves the same way each time.
   */
  private int assignOid(String quotedName) {
    return oidsByName.computeIfAbsent(
        Identifiers.normalize(quotedName),
        name -> {
          int slot =
              Math.floorMod(
                  Hashing.farmHashFingerprint64().hashString(name, UTF_8).asLong(),
                  OBJECT_SLOT_COUNT);
          while (!usedSlots.add(slot)) {
            slot = (slot + 1) % OBJECT_SLOT_COUNT;
          }
          return FIRST_USER_OID + slot * OIDS_PER_OBJECT;
        });
  }
}
