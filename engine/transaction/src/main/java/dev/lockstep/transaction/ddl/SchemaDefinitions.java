package dev.lockstep.transaction.ddl;

import com.google.common.collect.Lists;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.format.schema.LeafColumns;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.transaction.sql.ColumnNames;
import dev.lockstep.transaction.sql.DdlStatement;
import dev.lockstep.transaction.sql.DdlStatement.AddColumn;
import dev.lockstep.transaction.sql.DdlStatement.Alteration;
import dev.lockstep.transaction.sql.DdlStatement.ColumnDefinition;
import dev.lockstep.transaction.sql.DdlStatement.DropColumn;
import dev.lockstep.transaction.sql.DdlStatement.DropNotNull;
import dev.lockstep.transaction.sql.DdlStatement.DropTtl;
import dev.lockstep.transaction.sql.DdlStatement.RenameColumn;
import dev.lockstep.transaction.sql.DdlStatement.SetClustering;
import dev.lockstep.transaction.sql.DdlStatement.SetColumnType;
import dev.lockstep.transaction.sql.DdlStatement.SetMaxFuture;
import dev.lockstep.transaction.sql.DdlStatement.SetTtl;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Validates and computes the schemas that CREATE TABLE and ALTER TABLE define for one table. */
record SchemaDefinitions(TableName table) {
  static final int MAX_COLUMN_COUNT = 2_000;

  TableSchema createSchema(
      List<ColumnDefinition> definitions,
      List<String> primaryKey,
      List<String> clustering,
      @Nullable String latestBy) {
    List<Column> columns = new ArrayList<>();
    // Fields get their ids after all columns, so that a column's id is its position.
    AtomicInteger lastId = new AtomicInteger(definitions.size());
    for (ColumnDefinition definition : definitions) {
      columns.add(createColumn(columns.size() + 1, definition, lastId));
    }
    checkColumns(columns);
    TableSchema unkeyedSchema = TableSchema.create(columns, List.of(), List.of());
    List<Integer> keyIds = resolveIds(unkeyedSchema, primaryKey);
    for (int id : keyIds) {
      Column column = unkeyedSchema.getColumn(id);
      if (column.type().kind() == TypeKind.JSON) {
        throw createError("primary key column '%s' cannot be JSON".formatted(column.name()));
      }
      columns.set(id - 1, new Column(id, column.name(), column.type(), false, column.maxLength()));
    }
    TableSchema schema = TableSchema.create(columns, keyIds, resolveIds(unkeyedSchema, clustering));
    return latestBy == null ? schema : new PropertyDefinitions(table, schema).setLatestBy(latestBy);
  }

  /** Returns the next schema, or {@code schema} itself if {@code alteration} changes nothing. */
  TableSchema alterSchema(TableSchema schema, Alteration alteration) {
    List<Column> columns =
        switch (alteration) {
          case AddColumn addition -> addColumn(schema, addition);
          case DropColumn drop -> dropColumn(schema, drop);
          case RenameColumn(String name, String newName) -> {
            Column column = ColumnNames.resolve(table, schema, name);
            yield replaceColumn(
                schema,
                new Column(
                    column.id(), newName, column.type(), column.nullable(), column.maxLength()));
          }
          case SetColumnType change -> widenColumn(schema, change);
          case DdlStatement.AlterField(List<String> path, Alteration change) -> {
            Column column = ColumnNames.resolve(table, schema, path.getFirst());
            ColumnType type =
                new FieldAlterations(this)
                    .alterType(column.type(), column.name(), path.subList(1, path.size()), change);
            yield replaceColumn(
                schema,
                column.withType(
                    type.assignIds(new AtomicInteger(schema.lastColumnId())::incrementAndGet)));
          }
          case DropNotNull(String name) -> {
            Column column = resolveNonKeyColumn(schema, name);
            yield replaceColumn(
                schema,
                new Column(column.id(), column.name(), column.type(), true, column.maxLength()));
          }
          case SetClustering _, SetTtl _, DropTtl _, SetMaxFuture _ -> schema.declaredColumns();
        };
    checkColumns(columns);
    PropertyDefinitions properties = new PropertyDefinitions(table, schema);
    properties.checkColumnsKept(columns);
    if (alteration instanceof SetTtl ttl) {
      return properties.setTtl(ttl);
    }
    if (alteration instanceof SetMaxFuture(var maxFuture)) {
      return properties.setMaxFuture(maxFuture);
    }
    if (alteration instanceof DropTtl) {
      return properties.dropTtl();
    }
    if (alteration instanceof SetClustering(List<String> names)) {
      return schema.requestClustering(resolveIds(schema, names));
    }
    List<Integer> clustering =
        schema.clustering().stream()
            .filter(Lists.transform(columns, Column::id)::contains)
            .toList();
    return columns.equals(schema.declaredColumns()) && clustering.equals(schema.clustering())
        ? schema
        : schema.evolve(columns, clustering);
  }

  private List<Column> addColumn(TableSchema schema, AddColumn addition) {
    ColumnDefinition definition = addition.column();
    if (addition.ifNotExists() && schema.findColumn(definition.name()).isPresent()) {
      return schema.declaredColumns();
    }
    if (!definition.nullable()) {
      throw createError(
          "added column '%s' cannot be NOT NULL, because it is NULL in existing rows"
              .formatted(definition.name()));
    }
    List<Column> columns = new ArrayList<>(schema.declaredColumns());
    AtomicInteger lastId = new AtomicInteger(schema.lastColumnId());
    columns.add(createColumn(lastId.incrementAndGet(), definition, lastId));
    return columns;
  }

  private List<Column> dropColumn(TableSchema schema, DropColumn drop) {
    if (drop.ifExists() && schema.findColumn(drop.column()).isEmpty()) {
      return schema.declaredColumns();
    }
    Column dropped = resolveNonKeyColumn(schema, drop.column());
    return schema.declaredColumns().stream().filter(column -> column.id() != dropped.id()).toList();
  }

  private List<Column> widenColumn(TableSchema schema, SetColumnType change) {
    Column column = ColumnNames.resolve(table, schema, change.column());
    if (column.isNested()) {
      return replaceColumn(
          schema,
          column.withType(
              new FieldAlterations(this).widenType(column.type(), change.type(), column.name())));
    }
    if (!column.type().canWidenTo(change.type())
        && !ColumnConversion.isSupported(column.type(), change.type())) {
      throw createError(
          "column '%s' cannot change from %s to %s; an integer can become a larger one, DOUBLE or DECIMAL, FLOAT can become DOUBLE, and a DECIMAL can get a higher precision or scale"
              .formatted(column.name(), column.type(), change.type()));
    }
    if (change.maxLength() > 0
        && (column.maxLength() == 0 || change.maxLength() < column.maxLength())) {
      throw createError(
          "the length of column '%s' cannot be reduced to %d"
              .formatted(column.name(), change.maxLength()));
    }
    return replaceColumn(
        schema,
        new Column(
            column.id(), column.name(), change.type(), column.nullable(), change.maxLength()));
  }

  private Column resolveNonKeyColumn(TableSchema schema, String name) {
    Column column = ColumnNames.resolve(table, schema, name);
    if (schema.primaryKey().contains(column.id())) {
      throw createError("column '%s' is part of the primary key".formatted(column.name()));
    }
    return column;
  }

  private List<Integer> resolveIds(TableSchema schema, List<String> names) {
    List<Column> columns = ColumnNames.resolveAll(table, schema, names);
    for (Column column : columns) {
      if (column.isNested()) {
        throw createError(
            "column '%s' is nested, so it cannot be a primary key or a clustering column"
                .formatted(column.name()));
      }
    }
    return Lists.transform(columns, Column::id);
  }

  private void checkColumns(List<Column> columns) {
    if (columns.isEmpty()) {
      throw createError("a table needs at least one column");
    }
    columns.forEach(column -> checkDepth(column.type(), column.name(), 0));
    int leafCount = LeafColumns.listLeaves(columns).size();
    if (leafCount > MAX_COLUMN_COUNT) {
      throw new LockstepException(
          ErrorCode.LIMIT_EXCEEDED,
          "table %s: %d columns exceed the limit of %d"
              .formatted(table, leafCount, MAX_COLUMN_COUNT));
    }
    Set<String> names = new HashSet<>();
    for (Column column : columns) {
      if (!names.add(Identifiers.normalize(column.name()))) {
        throw createError("column '%s' already exists".formatted(column.name()));
      }
    }
  }

  private void checkDepth(ColumnType type, String path, int depth) {
    if (type.isNested() && depth == ColumnType.MAX_NESTING_DEPTH) {
      throw createError(
          "'%s' exceeds the limit of %d nesting levels"
              .formatted(path, ColumnType.MAX_NESTING_DEPTH));
    }
    type.fields().forEach(field -> checkDepth(field.type(), path + "." + field.name(), depth + 1));
  }

  private static Column createColumn(int id, ColumnDefinition definition, AtomicInteger lastId) {
    ColumnType type = definition.type().removeIds().assignIds(lastId::incrementAndGet);
    return new Column(
        id,
        definition.name(),
        type,
        definition.nullable(),
        type.isNested() ? 0 : definition.maxLength());
  }

  private static List<Column> replaceColumn(TableSchema schema, Column replacement) {
    return schema.declaredColumns().stream()
        .map(column -> column.id() == replacement.id() ? replacement : column)
        .toList();
  }

  LockstepException createError(String problem) {
    return new LockstepException(ErrorCode.INVALID_SQL, "table %s: %s".formatted(table, problem));
  }
}
