package dev.lockstep.query.hot;

import static java.util.stream.Collectors.joining;

import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.TableSchema;
import dev.lockstep.format.table.FileEntry;
import dev.lockstep.query.cache.FileLoader;
import dev.lockstep.query.scan.DeleteSql;
import dev.lockstep.query.scan.FileSet;
import dev.lockstep.query.scan.PredicateDeletes;
import dev.lockstep.query.scan.ReadColumn;
import java.util.ArrayList;
import java.util.List;

/** The statements that fill an in-memory table and apply commits to it. */
record HotTableSql(String table, TableSchema schema, Region region) {
  static final String ADDED = "added_sequence";
  static final String REMOVED = "removed_sequence";
  private static final long NEVER = Long.MAX_VALUE;

  /** A statement that either inserts rows or marks rows as removed. */
  record Step(String sql, boolean removesRows) {}

  String renderCreate() {
    return "CREATE TABLE %s (%s, %s BIGINT, %s BIGINT)"
        .formatted(
            table,
            schema.columns().stream()
                .map(column -> column.getPhysicalName() + " " + column.type())
                .collect(joining(", ")),
            ADDED,
            REMOVED);
  }

  /** Sorting lets DuckDB skip blocks by their bounds. */
  String renderLoad(String liveRows, List<Column> order) {
    return "INSERT INTO %s SELECT %s, 0, %d FROM %s WHERE %s%s"
        .formatted(
            table,
            joinNames(schema.columns()),
            NEVER,
            liveRows,
            region.toSql(),
            order.isEmpty() ? "" : " ORDER BY " + joinNames(order));
  }

  /** Rows outside the region are inserted too: they are few, and every delete applies to them. */
  private String renderInsert(FileSet files, FileLoader loader) {
    loader.load(files.listSplits());
    return "INSERT INTO %s SELECT *, %d FROM %s"
        .formatted(table, NEVER, files.renderForInsert(loader));
  }

  private static String joinNames(List<Column> columns) {
    return columns.stream().map(Column::getPhysicalName).collect(joining(", "));
  }

  static FileSet selectFiles(TableSchema schema, List<FileEntry> entries, FileLoader loader) {
    return FileSet.create(
        loader,
        entries.stream().filter(entry -> entry.content().findFile().isPresent()).toList(),
        ReadColumn.of(schema.columns()));
  }

  /**
   * Returns a few statements for any number of commits. A row is removed by the first newer entry
   * that matches it, so the statements need not follow commit order.
   */
  List<Step> renderUpdate(List<FileEntry> entries, FileLoader loader) {
    List<Step> steps = new ArrayList<>();
    List<FileEntry> rows = entries.stream().filter(entry -> !entry.isDelete()).toList();
    if (!rows.isEmpty()) {
      steps.add(new Step(renderInsert(selectFiles(schema, rows, loader), loader), false));
    }
    // A row outside the region still replaces the row of its key inside it.
    List<FileEntry> keyDeletes =
        entries.stream()
            .filter(
                entry ->
                    entry.content().findFile().isPresent()
                        && (entry.isDelete() || schema.hasPrimaryKey()))
            .toList();
    DeleteSql.groupByKey(keyDeletes, schema)
        .forEach((ids, group) -> steps.add(new Step(renderKeyRemoval(ids, group, loader), true)));
    List<FileEntry> predicateDeletes =
        entries.stream().filter(entry -> entry.content().findFile().isEmpty()).toList();
    PredicateDeletes grouped = PredicateDeletes.group(predicateDeletes);
    grouped
        .joins()
        .forEach(
            join ->
                steps.add(
                    new Step(
                        renderJoinRemoval(join, predicateDeletes.getFirst().sequence()), true)));
    if (!grouped.others().isEmpty()) {
      steps.add(new Step(renderPredicateRemoval(grouped.others()), true));
    }
    return steps;
  }

  private String renderKeyRemoval(List<Integer> ids, List<FileEntry> deletes, FileLoader loader) {
    List<Column> keys = ids.stream().map(schema::getColumn).toList();
    FileSet keyFiles = FileSet.create(loader, deletes, ReadColumn.of(keys));
    loader.load(keyFiles.listSplits());
    String files = keyFiles.render(loader, true);
    String match = DeleteSql.renderKeyMatch(ids, schema, "data", "deleted");
    long firstSequence = deletes.getFirst().sequence();
    if (deletes.size() == 1 && schema.hasPrimaryKey()) {
      return "UPDATE %s AS data SET %s = %d FROM %s AS deleted WHERE %s AND %s < %d AND %s > %d"
          .formatted(
              table,
              REMOVED,
              firstSequence,
              files,
              match,
              ADDED,
              firstSequence,
              REMOVED,
              firstSequence);
    }
    return """
        UPDATE {table} AS data
        SET {removed} = least({removed}, list_aggregate(list_filter(sequences, lambda s: s > {added}), 'min'))
        FROM (SELECT {keys}, list({sequence}) AS sequences, max({sequence}) AS last_sequence
              FROM {files} GROUP BY ALL) AS deleted
        WHERE {match} AND {added} < last_sequence AND {removed} > {first}
        """
        .replace("{table}", table)
        .replace("{added}", ADDED)
        .replace("{removed}", REMOVED)
        .replace("{sequence}", FileSet.SEQUENCE)
        .replace("{keys}", joinNames(keys))
        .replace("{match}", match)
        .replace("{first}", Long.toString(firstSequence))
        .replace("{files}", files);
  }

  private String renderJoinRemoval(PredicateDeletes.Join join, long firstSequence) {
    String matches =
        "SELECT data.rowid AS id, min(%s) AS sequence FROM %s AS data JOIN %s ON %s AND %s < %s WHERE %s > %d GROUP BY 1"
            .formatted(
                PredicateDeletes.SEQUENCE,
                table,
                join.relation(),
                join.condition(),
                ADDED,
                PredicateDeletes.SEQUENCE,
                REMOVED,
                firstSequence);
    return "UPDATE %s AS target SET %s = matches.sequence FROM (%s) AS matches WHERE target.rowid = matches.id AND %s > matches.sequence"
        .formatted(table, REMOVED, matches, REMOVED);
  }

  private String renderPredicateRemoval(List<FileEntry> deletes) {
    long firstSequence = deletes.getFirst().sequence();
    if (deletes.size() == 1) {
      return "UPDATE %s SET %s = %d WHERE %s > %d AND %s"
          .formatted(
              table,
              REMOVED,
              firstSequence,
              REMOVED,
              firstSequence,
              renderMatch(deletes.getFirst()));
    }
    String firstMatch =
        deletes.stream()
            .map(entry -> "WHEN " + renderMatch(entry) + " THEN " + entry.sequence())
            .collect(joining(" ", "CASE ", " END"));
    return "UPDATE %s SET %s = %s WHERE %s > %d AND %s > %s"
        .formatted(table, REMOVED, firstMatch, REMOVED, firstSequence, REMOVED, firstMatch);
  }

  private String renderMatch(FileEntry delete) {
    return "%s AND %s < %d"
        .formatted(
            DeleteSql.renderCondition(DeleteSql.getPredicate(delete)), ADDED, delete.sequence());
  }
}
