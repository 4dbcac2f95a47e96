package dev.lockstep.transaction.ddl;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import dev.lockstep.common.LockstepException;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.MaxFuture;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TableProperties;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.schema.Ttl;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.transaction.sql.ColumnNames;
import dev.lockstep.transaction.sql.DdlStatement;
import dev.lockstep.transaction.sql.DdlStatement.ColumnDefinition;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Validates LATEST BY, MAX FUTURE and TTL, and computes the successors of {@code schema} that have
 * them.
 */
record PropertyDefinitions(TableName table, TableSchema schema) {
  private static final Set<TypeKind> UNORDERED_KINDS =
      Set.of(TypeKind.FLOAT, TypeKind.DOUBLE, TypeKind.JSON);
  private static final Set<TypeKind> TEMPORAL_KINDS =
      Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);

  TableSchema setLatestBy(String name) {
    Column column = ColumnNames.resolve(table, schema, name);
    if (!schema.hasPrimaryKey()) {
      throw createError("LATEST BY needs a primary key");
    }
    if (schema.primaryKey().contains(column.id())) {
      throw createError("LATEST BY column '%s' cannot be part of the primary key".formatted(name));
    }
    checkOrdered(column);
    if (column.nullable()) {
      throw createError("LATEST BY column '%s' must be NOT NULL".formatted(name));
    }
    return schema.replaceProperties(new TableProperties(column.id(), null, null));
  }

  private void checkOrdered(Column latestBy) {
    if (UNORDERED_KINDS.contains(latestBy.type().kind()) || latestBy.isNested()) {
      throw createError(
          "LATEST BY column '%s' cannot be %s".formatted(latestBy.name(), latestBy.type()));
    }
  }

  /** CREATE TABLE AS has no syntax for NOT NULL, so LATEST BY implies it there. */
  static List<ColumnDefinition> addNotNull(
      List<ColumnDefinition> columns, @Nullable String latestBy) {
    return columns.stream()
        .map(
            column ->
                latestBy != null && Ascii.equalsIgnoreCase(column.name(), latestBy)
                    ? new ColumnDefinition(column.name(), column.type(), false, column.maxLength())
                    : column)
        .toList();
  }

  TableSchema setMaxFuture(@Nullable MaxFuture maxFuture) {
    if (Objects.equals(maxFuture, schema.properties().maxFuture())) {
      return schema;
    }
    Column column =
        schema.findLatestByColumn().orElseThrow(() -> createError("MAX FUTURE needs LATEST BY"));
    checkTemporal("LATEST BY column '%s' of MAX FUTURE".formatted(column.name()), column);
    if (maxFuture != null) {
      checkInterval("MAX FUTURE", maxFuture.unitCount(), maxFuture.unit());
    }
    return schema.replaceProperties(schema.properties().withMaxFuture(maxFuture));
  }

  private void checkTemporal(String description, Column column) {
    if (!TEMPORAL_KINDS.contains(column.type().kind())) {
      throw createError(
          "%s is %s, but must be DATE, TIMESTAMP or TIMESTAMPTZ"
              .formatted(description, column.type()));
    }
  }

  private void checkInterval(String property, int unitCount, Ttl.Unit unit) {
    if (unitCount > unit.getMaxCount()) {
      throw createError(
          "%s exceeds the limit of %d %s".formatted(property, unit.getMaxCount(), unit));
    }
  }

  TableSchema setTtl(DdlStatement.SetTtl statement) {
    Column column = ColumnNames.resolve(table, schema, statement.column());
    checkTemporal("TTL column '%s'".formatted(column.name()), column);
    checkInterval("the TTL", statement.unitCount(), statement.unit());
    return replaceTtl(new Ttl(column.id(), statement.unitCount(), statement.unit()));
  }

  TableSchema dropTtl() {
    if (schema.findTtl().isEmpty() && schema.findColumn("ttl").isPresent()) {
      throw createError("no TTL is set; to drop the column 'ttl', write DROP COLUMN ttl");
    }
    return replaceTtl(null);
  }

  TableSchema replaceTtl(@Nullable Ttl ttl) {
    TableProperties properties = schema.properties().withTtl(ttl);
    return properties.equals(schema.properties()) ? schema : schema.replaceProperties(properties);
  }

  void checkColumnsKept(List<Column> newColumns) {
    Map<Integer, Column> columnsById = Maps.uniqueIndex(newColumns, Column::id);
    Column latestBy = schema.findLatestByColumn().orElse(null);
    if (latestBy != null) {
      Column successor = columnsById.get(latestBy.id());
      if (successor == null || successor.nullable()) {
        throw createError(
            "LATEST BY column '%s' cannot be dropped or become nullable"
                .formatted(latestBy.name()));
      }
      checkOrdered(successor);
    }
    Ttl ttl = schema.properties().ttl();
    if (ttl != null && !columnsById.containsKey(ttl.columnId())) {
      throw createError(
          "the TTL uses column '%s'; run DROP TTL first"
              .formatted(schema.getColumn(ttl.columnId()).name()));
    }
  }

  private LockstepException createError(String problem) {
    return new SchemaDefinitions(table).createError(problem);
  }
}
