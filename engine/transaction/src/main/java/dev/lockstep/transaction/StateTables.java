package dev.lockstep.transaction;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import dev.lockstep.executor.rollup.RollupDefinition;
import dev.lockstep.format.change.Change;
import dev.lockstep.format.schema.Column;
import dev.lockstep.format.schema.Rollup;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.query.InternalSession;
import dev.lockstep.query.QueryContext;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.staging.StagedFile;
import dev.lockstep.transaction.sql.DdlStatement;
import dev.lockstep.transaction.workspace.BoundTable;
import dev.lockstep.transaction.workspace.Workspace;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;

/**
 * A prototype that maintains each materialized view in the writer's commit, as a keyed table of its
 * groups. It exists to be measured; see journal/view-maintenance.md. It handles only what the
 * workload rollups needs: views of empty tables, appends without NULLs, and deletes by a key.
 */
record StateTables(Workspace workspace, Consumer<Operation> executor) {
  /** Off by default, because any other use gives wrong results. Set it only for that workload. */
  static final boolean IS_ENABLED = RollupDefinition.IS_MAINTAINED_IN_COMMIT;

  private static final long MAX_HEAP_BYTES = 64 << 20;

  /** Creates the table of a new view, and redefines the view as a projection of that table. */
  void createTable(DdlStatement.CreateView create) {
    TableName view = create.view();
    String sql = create.query().toString();
    BoundTable base =
        workspace.resolveTable(
            workspace.getEngine().defineRollup(workspace.getQueryContext(), sql).table());
    Rollup rollup = base.schema().rollups().getLast();
    RollupDefinition definition = RollupDefinition.decode(rollup);
    List<String> functions = definition.listFunctions();
    List<String> names = listColumnNames(base, definition);
    int keyCount = functions.indexOf("count");
    StringJoiner columns = new StringJoiner(", ");
    for (int index = 0; index < names.size(); index++) {
      columns.add(names.get(index) + " " + definition.getSchema().columns().get(index).type());
    }
    TableName state = getStateName(base, rollup);
    executor.accept(
        Operation.Sql.of(
            "CREATE TABLE %s (%s, PRIMARY KEY (%s))"
                .formatted(state.toSql(), columns, String.join(", ", names.subList(0, keyCount)))));

    StringJoiner outputs = new StringJoiner(", ", "SELECT ", " FROM " + state.toSql());
    List<String> unused = new ArrayList<>(functions);
    String selectList = sql.substring(sql.indexOf("SELECT") + 6, sql.indexOf(" FROM "));
    for (String item : Splitter.onPattern(",(?![^(]*\\))").trimResults().split(selectList)) {
      int index = unused.indexOf(item.replaceFirst("\\(.*", ""));
      index = index < 0 ? unused.indexOf("key") : index;
      unused.set(index, "");
      outputs.add(
          names.get(index)
              + (item.contains("::DATE") ? "::DATE AS " : " AS ")
              + item.substring(item.lastIndexOf(' ') + 1));
    }
    workspace.addDefinitionChange(
        new Change.PutView(
            view,
            outputs.toString(),
            create.maxLengths(),
            create.postgresTemplate(),
            base.name().name(),
            true));
  }

  void deleteGroups(BoundTable base, String where) {
    for (Rollup rollup : base.schema().rollups()) {
      executor.accept(new Operation.Delete(getStateName(base, rollup), where));
    }
  }

  /** The upsert's conflict check refuses the commit if a group has changed since its base. */
  void mergeFiles(BoundTable base, List<StagedFile> files) {
    if (base.schema().rollups().isEmpty() || files.isEmpty()) {
      return;
    }
    QueryContext context = workspace.getBaseContext();
    try (InternalSession session = workspace.getEngine().openSession(context)) {
      for (Rollup rollup : base.schema().rollups()) {
        RollupDefinition definition = RollupDefinition.decode(rollup);
        List<String> functions = definition.listFunctions();
        List<String> names = listColumnNames(base, definition);
        int keyCount = functions.indexOf("count");
        Map<List<Object>, Object[]> groups = new HashMap<>();
        for (StagedFile file : files) {
          Batch batch =
              session
                  .aggregateFile(
                      context.snapshot().getTable(base.name()), file.file(), rollup, MAX_HEAP_BYTES)
                  .orElseThrow();
          for (int row = 0; row < batch.rowCount(); row++) {
            Object[] group = readGroup(batch, row, definition.getSchema().columns());
            groups.merge(
                List.of(Arrays.copyOf(group, keyCount)),
                group,
                (left, right) -> mergeGroups(functions, left, right));
          }
        }
        List<Object> parameters = new ArrayList<>();
        String sql =
            "SELECT * FROM %s WHERE %s"
                .formatted(
                    getStateName(base, rollup).toSql(),
                    formatFilter(names, groups.keySet(), parameters));
        for (var stored : workspace.getEngine().execute(context, sql, parameters).readAllRows()) {
          Object[] group =
              stored.stream().map(value -> requireNonNull(value)).toArray(Object[]::new);
          groups.computeIfPresent(
              List.of(Arrays.copyOf(group, keyCount)),
              (_, added) -> mergeGroups(functions, group, added));
        }
        List<Map<String, Object>> rows = new ArrayList<>();
        for (Object[] group : groups.values()) {
          rows.add(new HashMap<>());
          for (int index = 0; index < group.length; index++) {
            rows.getLast().put(names.get(index), group[index]);
          }
        }
        executor.accept(
            new Operation.Upsert(getStateName(base, rollup), RowInput.of(MemoryRows.of(rows))));
      }
    }
  }

  /** Selects the values of the first key column, and a range of the second. */
  private static String formatFilter(
      List<String> names, Set<List<Object>> keys, List<Object> parameters) {
    keys.stream().map(List::getFirst).distinct().forEach(parameters::add);
    String placeholders = parameters.stream().map(_ -> "?").collect(joining(", "));
    parameters.add(
        keys.stream().map(key -> key.get(1)).min(StateTables::compareValues).orElseThrow());
    return "%s IN (%s) AND %s >= ?".formatted(names.get(0), placeholders, names.get(1));
  }

  private static Object[] readGroup(Batch batch, int row, List<Column> columns) {
    Object[] group = new Object[columns.size()];
    for (int index = 0; index < group.length; index++) {
      Object value = requireNonNull(batch.getVector(index).getValue(row));
      group[index] =
          switch (columns.get(index).type().kind()) {
            case TIMESTAMP -> LocalDate.EPOCH.atStartOfDay().plus((Long) value, ChronoUnit.MICROS);
            case DECIMAL -> BigDecimal.valueOf((Long) value, columns.get(index).type().scale());
            default -> value;
          };
    }
    return group;
  }

  private static Object[] mergeGroups(List<String> functions, Object[] left, Object[] right) {
    int maxIndex = functions.indexOf("max");
    Object[] merged =
        (maxIndex >= 0 && compareValues(right[maxIndex], left[maxIndex]) > 0 ? right : left)
            .clone();
    for (int index = 0; index < merged.length; index++) {
      merged[index] =
          switch (functions.get(index)) {
            case "count" -> (Long) left[index] + (Long) right[index];
            case "sum" -> ((BigDecimal) left[index]).add((BigDecimal) right[index]);
            default -> merged[index];
          };
    }
    return merged;
  }

  @SuppressWarnings("unchecked") // Both are values of one column.
  private static int compareValues(Object left, Object right) {
    return ((Comparable<Object>) left).compareTo(right);
  }

  private static List<String> listColumnNames(BoundTable base, RollupDefinition definition) {
    return definition.getSchema().columns().stream()
        .map(
            column ->
                definition.getGroupedColumnIds().contains(column.id())
                    ? base.schema().getColumn(column.id()).name()
                    : column.name())
        .toList();
  }

  private static TableName getStateName(BoundTable base, Rollup rollup) {
    return new TableName(base.name().dataset(), rollup.viewName() + "_state");
  }
}
