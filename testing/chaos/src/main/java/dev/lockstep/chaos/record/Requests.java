package dev.lockstep.chaos.record;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.chaos.history.Selector;
import dev.lockstep.chaos.model.Commit;
import dev.lockstep.chaos.model.Filter;
import dev.lockstep.chaos.model.Operation;
import dev.lockstep.chaos.model.Operation.AddColumn;
import dev.lockstep.chaos.model.Operation.Copy;
import dev.lockstep.chaos.model.Operation.CreateTable;
import dev.lockstep.chaos.model.Operation.Delete;
import dev.lockstep.chaos.model.Operation.Import;
import dev.lockstep.chaos.model.Operation.Increment;
import dev.lockstep.chaos.model.Operation.Insert;
import dev.lockstep.chaos.model.Operation.InsertRange;
import dev.lockstep.chaos.model.Operation.Overwrite;
import dev.lockstep.chaos.model.Operation.ReplaceColumn;
import dev.lockstep.chaos.model.Operation.ReplaceTable;
import dev.lockstep.chaos.model.Row;
import dev.lockstep.chaos.model.Scan;
import dev.lockstep.chaos.model.Table;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;

/** Encodes the workload as requests of the HTTP API. */
final class Requests {
  static final String COLUMN_LIST = String.join(", ", Row.COLUMNS);

  private Requests() {}

  static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }

  static ObjectNode encodeSelector(Selector selector) {
    String field = selector.kind().name().toLowerCase(Locale.ROOT);
    return switch (selector.kind()) {
      case LATEST, STALE -> createObject();
      case MIN_VERSION, VERSION -> createObject().put(field, selector.version());
      case PIN, TAG, TIMESTAMP -> createObject().put(field, selector.argument());
    };
  }

  /** Returns {@code name=value}, as a comment or a setting states a selector. */
  static String formatSelector(Selector selector) {
    return selector.kind().name().toLowerCase(Locale.ROOT)
        + "="
        + (selector.argument().isEmpty() ? selector.version() : "'" + selector.argument() + "'");
  }

  static ObjectNode encodePage(Selector selector, List<String> statements) {
    ObjectNode body = encodeSelector(selector);
    statements.forEach(sql -> body.withArrayProperty("statements").addObject().put("sql", sql));
    return body;
  }

  static ObjectNode encodeSqlCommit(String... statements) {
    ObjectNode body = createObject();
    for (String sql : statements) {
      body.withArrayProperty("operations").addObject().put("op", "sql").put("sql", sql);
    }
    return body;
  }

  static ObjectNode encodeCommit(Commit commit) {
    ObjectNode body =
        switch (commit.base()) {
          case NUMERIC, INTERACTIVE -> createObject().put("base_version", commit.baseVersion());
          case LATEST -> createObject().put("base_version", "latest");
          case OMITTED -> createObject();
        };
    ArrayNode operations = body.putArray("operations");
    commit.operations().forEach(operation -> addOperation(operation, operations));
    for (Scan read : commit.reads()) {
      body.withArrayProperty("reads")
          .addObject()
          .put("table", read.table().toString())
          .put("where", read.filter().toSql());
    }
    return body;
  }

  /** Returns the statements of an operation that is written in SQL, and none for the others. */
  static List<String> listStatements(Operation operation) {
    Table table = operation.table();
    return switch (operation) {
      case Insert _, Import _, Overwrite _, Delete _ -> List.of();
      case InsertRange(_, int rowCount) ->
          List.of(
              "INSERT INTO %s SELECT %s FROM range(%d) r(i)"
                  .formatted(table, InsertRange.COLUMNS_SQL, rowCount));
      case CreateTable _ ->
          List.of(
              "CREATE SCHEMA IF NOT EXISTS " + table.dataset(),
              formatCreateTable(table),
              formatCreateView(table),
              formatCreatePolicy(table));
      case Increment(_, Filter filter, long delta) ->
          List.of(
              "UPDATE %s SET amount = amount + %s WHERE %s"
                  .formatted(table, delta, filter.toSql()));
      case Copy(_, Scan source) ->
          List.of(
              "INSERT INTO %s (%s) %s"
                  .formatted(table, COLUMN_LIST, formatSelect(COLUMN_LIST, source)));
      case AddColumn(_, String name) -> List.of(formatAddColumn(table, name));
      case ReplaceColumn _ ->
          List.of(
              formatDropView(table),
              "ALTER TABLE " + table + " DROP COLUMN note",
              formatAddColumn(table, "note"),
              formatCreateView(table));
      case ReplaceTable _ ->
          List.of(
              formatDropView(table),
              "DROP TABLE " + table,
              formatCreateTable(table),
              formatCreateView(table),
              formatCreatePolicy(table));
    };
  }

  /** Separates values with commas, and rows with {@code separator}. */
  static String formatRows(Collection<Row> rows, String separator) {
    return rows.stream()
        .map(row -> Arrays.stream(row.toValues()).map(String::valueOf).collect(joining(",")))
        .collect(joining(separator));
  }

  static String formatSelect(String columns, Scan scan) {
    return "SELECT " + columns + " FROM " + scan.table() + formatWhere(scan.filter());
  }

  static String formatWhere(Filter filter) {
    return filter.equals(Filter.ALL) ? "" : " WHERE " + filter.toSql();
  }

  static String formatViewName(Table table) {
    return table + "_by_bucket";
  }

  private static String formatCreateView(Table table) {
    return ("CREATE MATERIALIZED VIEW %s AS SELECT bucket, count(*) AS row_count,"
            + " sum(%s) AS hash_sum FROM %s GROUP BY bucket")
        .formatted(formatViewName(table), Row.VIEW_HASH_SQL, table);
  }

  private static String formatDropView(Table table) {
    return "DROP MATERIALIZED VIEW " + formatViewName(table);
  }

  private static String formatCreatePolicy(Table table) {
    return "CREATE POLICY tenant ON %s USING (%s)".formatted(table, Tenant.POLICY_SQL);
  }

  private static void addOperation(Operation operation, ArrayNode operations) {
    switch (operation) {
      case Insert(Table table, List<Row> rows) ->
          addRows(rows, addHeader(table.hasPrimaryKey() ? "upsert" : "append", table, operations));
      case Overwrite(Table table, Filter filter, List<Row> rows) ->
          addRows(rows, addHeader("overwrite", table, operations).put("where", filter.toSql()));
      case Import(Table table, String uri, _) ->
          addHeader("import", table, operations).putArray("uris").add(uri);
      case Delete(Table table, Filter filter) ->
          addHeader("delete", table, operations).put("where", filter.toSql());
      default ->
          listStatements(operation)
              .forEach(sql -> operations.addObject().put("op", "sql").put("sql", sql));
    }
  }

  private static ObjectNode addHeader(String name, Table table, ArrayNode operations) {
    return operations.addObject().put("op", name).put("table", table.toString());
  }

  private static void addRows(List<Row> rows, ObjectNode operation) {
    ArrayNode array = operation.putArray("rows");
    for (Row row : rows) {
      array
          .addObject()
          .put("id", row.id())
          .put("bucket", row.bucket())
          .put("amount", row.amount())
          .put("note", row.note());
    }
  }

  private static String formatAddColumn(Table table, String name) {
    return "ALTER TABLE %s ADD COLUMN %s BIGINT".formatted(table, name);
  }

  private static String formatCreateTable(Table table) {
    return "CREATE TABLE %s (id BIGINT, bucket BIGINT, amount BIGINT%s, note BIGINT%s)%s"
        .formatted(
            table,
            table.hasLatestBy() ? " NOT NULL" : "",
            table.hasPrimaryKey() ? ", PRIMARY KEY (id)" : "",
            table.hasLatestBy() ? " LATEST BY (amount)" : "");
  }
}
