package dev.lockstep.transaction.sql;

import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.MaxFuture;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.Ttl;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that creates, alters or drops datasets, tables or views. */
public sealed interface DdlStatement extends Statement {
  /** What CREATE does if the name is in use. */
  enum CreateMode {
    FAIL_IF_EXISTS,
    IF_NOT_EXISTS,
    OR_REPLACE
  }

  record ColumnDefinition(String name, ColumnType type, boolean nullable, int maxLength) {}

  record CreateSchema(String dataset, boolean ifNotExists) implements DdlStatement {}

  record DropSchema(String dataset, boolean ifExists, boolean cascade) implements DdlStatement {}

  /** What a policy is on. {@code table} is null for all tables of {@code dataset}. */
  record PolicyScope(String dataset, @Nullable TableName table) {
    @Override
    public String toString() {
      return table == null ? "ALL TABLES IN SCHEMA " + dataset : table.toString();
    }
  }

  record CreatePolicy(String name, PolicyScope scope, SqlFragment condition)
      implements DdlStatement {}

  record DropPolicy(String name, PolicyScope scope, boolean ifExists) implements DdlStatement {}

  record CreateTable(
      TableName table,
      CreateMode mode,
      List<ColumnDefinition> columns,
      List<String> primaryKey,
      List<String> clustering,
      @Nullable String latestBy)
      implements DdlStatement {}

  /**
   * CREATE TABLE AS.
   *
   * @param columnNames replacements for the names of the first columns of {@code query}
   * @param maxLengths for each of the first columns, the n of PostgreSQL's {@code varchar(n)}, or 0
   */
  record CreateTableAs(
      TableName table,
      CreateMode mode,
      List<String> columnNames,
      List<Integer> maxLengths,
      List<String> primaryKey,
      List<String> clustering,
      @Nullable String latestBy,
      SqlFragment query,
      boolean withData)
      implements DdlStatement {}

  record AlterTable(TableName table, boolean ifExists, List<Alteration> alterations)
      implements DdlStatement {}

  record RenameTable(TableName table, boolean ifExists, TableName newName)
      implements DdlStatement {}

  record DropTables(List<TableName> tables, boolean ifExists) implements DdlStatement {}

  record CreateView(
      TableName view,
      CreateMode mode,
      List<String> columnNames,
      List<Integer> maxLengths,
      String postgresTemplate,
      boolean isTranslated,
      SqlFragment query,
      boolean isMaterialized,
      @Nullable SetTtl ttl)
      implements DdlStatement {}

  record DropViews(
      List<TableName> views, boolean ifExists, boolean isMaterialized, boolean dropsArchives)
      implements DdlStatement {}

  /** One action of ALTER TABLE. */
  sealed interface Alteration {}

  record AddColumn(ColumnDefinition column, boolean ifNotExists) implements Alteration {}

  record DropColumn(String column, boolean ifExists) implements Alteration {}

  record RenameColumn(String column, String newName) implements Alteration {}

  record SetColumnType(String column, ColumnType type, int maxLength) implements Alteration {}

  /**
   * Adds, drops, renames or widens a field.
   *
   * @param path the column, and the fields in it that lead to the one that {@code alteration} names
   */
  record AlterField(List<String> path, Alteration alteration) implements Alteration {}

  record DropNotNull(String column) implements Alteration {}

  record SetClustering(List<String> columns) implements Alteration {}

  record SetTtl(String column, int unitCount, Ttl.Unit unit) implements Alteration {}

  record DropTtl() implements Alteration {}

  /** A null {@code maxFuture} drops the limit. */
  record SetMaxFuture(@Nullable MaxFuture maxFuture) implements Alteration {}
}
