package dev.lockstep.transaction.model;

import static dev.lockstep.format.schema.Identifiers.quote;
import static java.util.stream.Collectors.joining;

import dev.lockstep.format.schema.ColumnType;
import dev.lockstep.format.schema.TableName;
import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.input.MemoryRows;
import dev.lockstep.sql.SqlLiterals;
import dev.lockstep.transaction.Operation;
import dev.lockstep.transaction.RowInput;
import dev.lockstep.transaction.model.ModelCommit.Read;
import dev.lockstep.transaction.model.ModelTable.ModelColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Generates random operations that are valid for given tables. */
final class Generator {
  private static final List<String> TABLE_NAMES = List.of("d.a", "d.b", "d.c");
  private static final List<String> COLUMN_NAMES =
      List.of("c1", "c2", "a b", "x.\"y", "É", "order");

  private final Random random;
  private final List<? extends Map<String, ModelTable>> versions;
  private int columnCount;

  /** {@code versions} holds the tables of each version so far. */
  Generator(Random random, List<? extends Map<String, ModelTable>> versions) {
    this.random = random;
    this.versions = versions;
  }

  static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  Step generateStep(Map<String, ModelTable> tables, int baseVersion) {
    String name = pick(random, TABLE_NAMES);
    ModelTable table = tables.get(name);
    if (table == null) {
      return random.nextInt(3) == 0
          ? generateRestore(name, baseVersion, false)
          : generateCreation(name);
    }
    int choice = random.nextInt(100);
    if (choice < 36) {
      return generateWrite(name, table, null);
    } else if (choice < 48) {
      return generateWrite(name, table, Condition.generate(random, table));
    } else if (choice < 60) {
      return generateDelete(name, table);
    } else if (choice < 72 && !table.getOtherColumns().isEmpty()) {
      return generateUpdate(name, table);
    } else if (choice < 84) {
      return generateInsert(name, table);
    } else if (choice < 95) {
      return generateAlteration(name, table);
    }
    String newName = pick(random, TABLE_NAMES);
    if (!tables.containsKey(newName)) {
      return Step.ofSql(
          "ALTER TABLE %s RENAME TO %s".formatted(name, newName),
          commit -> commit.addTable(newName, commit.removeTable(name)));
    }
    return random.nextBoolean()
        ? Step.ofSql("DROP TABLE " + name, commit -> commit.dropTable(name))
        : generateRestore(name, baseVersion, true);
  }

  private Step generateCreation(String name) {
    int keyCount = random.nextInt(3);
    List<ModelColumn> columns = new ArrayList<>();
    for (int i = 0; i < keyCount + 2; i++) {
      columns.add(generateColumn(COLUMN_NAMES.get(i), i < keyCount));
    }
    ModelTable table = new ModelTable(new Object(), columns, keyCount);
    String definitions =
        columns.stream().map(c -> quote(c.name()) + " " + c.type()).collect(joining(", "));
    String key = keyCount == 0 ? "" : ", PRIMARY KEY (" + listNames(table.getKeyColumns()) + ")";
    return Step.ofSql(
        "CREATE TABLE %s (%s%s)".formatted(name, definitions, key),
        commit -> commit.addTable(name, table.copyAs(table.identity)));
  }

  private ModelColumn generateColumn(String name, boolean isKey) {
    TypeKind kind =
        pick(random, TypeKind.SCALARS.stream().filter(k -> !isKey || k != TypeKind.JSON).toList());
    ColumnType type = kind == TypeKind.DECIMAL ? ColumnType.ofDecimal(9, 2) : ColumnType.of(kind);
    return new ModelColumn(++columnCount, name, type);
  }

  private Step generateRestore(String name, int baseVersion, boolean exists) {
    int version = random.nextInt(baseVersion + 1);
    ModelTable source = versions.get(version).get(name);
    if (source == null) {
      return exists
          ? Step.ofSql(
              "TRUNCATE " + name, commit -> commit.removeRows(commit.useTable(name), _ -> true))
          : generateCreation(name);
    }
    Object identity = new Object();
    return new Step(
        new Operation.Restore(List.of(TableName.parse(name)), version),
        "restore %s to %d".formatted(name, version),
        commit -> {
          if (exists) {
            commit.dropTable(name);
          }
          commit.addTable(name, source.copyAs(identity));
        });
  }

  private Step generateWrite(String name, ModelTable table, Condition overwritten) {
    List<Map<Integer, Object>> rows = generateRows(table);
    RowInput input =
        RowInput.of(
            MemoryRows.of(
                table.columns.stream().map(ModelColumn::name).toList(),
                rows.stream()
                    .map(row -> table.columns.stream().map(c -> row.get(c.identity())).toArray())
                    .toList()));
    TableName target = TableName.parse(name);
    Operation operation =
        overwritten != null
            ? new Operation.Overwrite(target, overwritten.sql(), input)
            : table.keyColumnCount > 0
                ? new Operation.Upsert(target, input)
                : new Operation.Append(target, input);
    return new Step(
        operation,
        "write %s over (%s) %s"
            .formatted(
                name, overwritten == null ? "" : overwritten.sql(), renderValues(table, rows)),
        commit -> {
          if (overwritten != null) {
            commit.removeRows(commit.useTable(name), overwritten.isTrue());
          }
          commit.putRows(commit.useTable(name), rows);
        });
  }

  private Step generateDelete(String name, ModelTable table) {
    Condition condition = Condition.generate(random, table);
    boolean hasSubquery = random.nextInt(3) == 0;
    String where = (hasSubquery ? condition.addSubquery() : condition).sql();
    String sql = "DELETE FROM %s WHERE %s".formatted(name, where);
    return new Step(
        random.nextBoolean()
            ? Operation.Sql.of(sql)
            : new Operation.Delete(TableName.parse(name), where),
        sql,
        commit -> commit.removeRows(useTable(commit, name, hasSubquery), condition.isTrue()));
  }

  private Step generateUpdate(String name, ModelTable table) {
    Condition condition = Condition.generate(random, table);
    boolean hasSubquery = random.nextInt(3) == 0;
    ModelColumn column = pick(random, table.getOtherColumns());
    Object value = pick(random, AwkwardValues.listValues(column.type()));
    return Step.ofSql(
        "UPDATE %s SET %s = %s WHERE %s"
            .formatted(
                name,
                quote(column.name()),
                SqlLiterals.render(value),
                (hasSubquery ? condition.addSubquery() : condition).sql()),
        commit -> {
          ModelTable target = useTable(commit, name, hasSubquery);
          List<Map<Integer, Object>> rows = new ArrayList<>();
          commit
              .removeRows(target, condition.isTrue())
              .forEach(row -> rows.add(new HashMap<>(row)));
          rows.forEach(row -> row.put(column.identity(), value));
          commit.putRows(target, rows);
        });
  }

  /** On a keyed table, the statement inserts the new keys and skips or deletes the others. */
  private Step generateInsert(String name, ModelTable table) {
    List<Map<Integer, Object>> rows = new ArrayList<>();
    generateRows(table).stream()
        .filter(row -> rows.stream().noneMatch(table.matchKey(row)))
        .forEach(rows::add);
    String names = listNames(table.columns);
    String values = renderValues(table, rows);
    boolean isKeyed = table.keyColumnCount > 0;
    String actions = "WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT BY NAME";
    boolean isMerge = isKeyed && random.nextBoolean();
    String sql =
        isMerge
            ? "MERGE INTO %s USING (%s) s(%s) USING (%s) %s"
                .formatted(name, values, names, listNames(table.getKeyColumns()), actions)
            : "INSERT INTO %s (%s) %s%s"
                .formatted(name, names, values, isKeyed ? " ON CONFLICT DO NOTHING" : "");
    return Step.ofSql(
        sql,
        commit -> {
          ModelTable target = commit.useTable(name);
          for (Map<Integer, Object> row : rows) {
            commit.reads.add(new Read(target.identity, target.matchKey(row)));
            if (target.rows.stream().noneMatch(target.matchKey(row))) {
              commit.putRows(target, List.of(row));
            } else if (isMerge) {
              commit.removeRows(target, target.matchKey(row));
            }
          }
        });
  }

  private Step generateAlteration(String name, ModelTable table) {
    String prefix = "ALTER TABLE " + name + " ";
    int index = random.nextInt(table.columns.size());
    ModelColumn column = table.columns.get(index);
    String newName = pick(random, COLUMN_NAMES);
    boolean isFreeName = table.columns.stream().noneMatch(c -> c.name().equals(newName));
    ColumnType widerType = AwkwardValues.widenType(column.type());
    if (isFreeName && random.nextInt(3) > 0) {
      ModelColumn added = generateColumn(newName, false);
      return Step.ofSql(
          prefix + "ADD " + quote(newName) + " " + added.type(),
          commit -> commit.alterTable(name, true).columns.add(added));
    } else if (isFreeName) {
      ModelColumn renamed = new ModelColumn(column.identity(), newName, column.type());
      return Step.ofSql(
          prefix + "RENAME " + quote(column.name()) + " TO " + quote(newName),
          commit -> commit.alterTable(name, false).columns.set(index, renamed));
    } else if (!widerType.equals(column.type())) {
      ModelColumn widened = new ModelColumn(column.identity(), column.name(), widerType);
      return Step.ofSql(
          prefix + "ALTER " + quote(column.name()) + " TYPE " + widerType,
          commit -> commit.alterTable(name, false).columns.set(index, widened));
    } else if (index >= table.keyColumnCount && table.columns.size() > 1) {
      return Step.ofSql(
          prefix + "DROP " + quote(column.name()),
          commit -> commit.alterTable(name, false).columns.remove(index));
    }
    return generateWrite(name, table, null);
  }

  /** A condition with a subquery is only known by its filter, which may cover the whole table. */
  private static ModelTable useTable(ModelCommit commit, String name, boolean hasSubquery) {
    ModelTable table = commit.useTable(name);
    if (hasSubquery) {
      commit.permittedReads.add(new Read(table.identity, _ -> true));
    }
    return table;
  }

  private List<Map<Integer, Object>> generateRows(ModelTable table) {
    return Stream.generate(() -> generateRow(table)).limit(random.nextInt(1, 5)).toList();
  }

  private Map<Integer, Object> generateRow(ModelTable table) {
    Map<Integer, Object> row = new HashMap<>();
    for (ModelColumn column : table.columns) {
      if (table.getKeyColumns().contains(column) || random.nextInt(4) > 0) {
        row.put(column.identity(), pick(random, AwkwardValues.listValues(column.type())));
      }
    }
    return row;
  }

  private static String renderValues(ModelTable table, List<Map<Integer, Object>> rows) {
    return rows.stream()
        .map(
            row ->
                table.columns.stream()
                    .map(c -> SqlLiterals.cast(SqlLiterals.render(row.get(c.identity())), c.type()))
                    .collect(joining(", ", "(", ")")))
        .collect(joining(", ", "VALUES ", ""));
  }

  private static String listNames(List<ModelColumn> columns) {
    return columns.stream().map(column -> quote(column.name())).collect(joining(", "));
  }
}
