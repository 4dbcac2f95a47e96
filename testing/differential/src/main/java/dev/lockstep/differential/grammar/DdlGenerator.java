package dev.lockstep.differential.grammar;

import dev.lockstep.differential.history.Statement;
import dev.lockstep.differential.history.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates valid DDL and restores, and applies them to the {@link Schema}. */
final class DdlGenerator {
  /** The integer column that every table has, so that any two tables can be joined with USING. */
  static final String JOIN_COLUMN = "k";

  /** Types in which different spellings of {@link ColumnType} are different values. */
  private static final Set<TypeFamily> KEY_FAMILIES =
      Set.of(
          TypeFamily.INTEGER,
          TypeFamily.TEXT,
          TypeFamily.DECIMAL,
          TypeFamily.DATE,
          TypeFamily.TIMESTAMP,
          TypeFamily.UUID,
          TypeFamily.BLOB,
          TypeFamily.BOOLEAN);

  private final Choices choices;
  private final Schema schema;
  private final Features features;
  private @Nullable Table savedTable;
  private int tableCount;

  DdlGenerator(Choices choices, Schema schema, Features features) {
    this.choices = choices;
    this.schema = schema;
    this.features = features.withoutParameters().withoutFallibleExpressions();
  }

  Step.Write createTable(boolean isLarge) {
    return defineTable("t" + tableCount++, isLarge);
  }

  /** Returns the steps of one schema change, or none if the drawn change does not apply. */
  List<Step> generateChange(Table table) {
    return switch (choices.drawInt(0, 11)) {
      case 0, 1 -> addColumn(table);
      case 2 -> dropColumn(table);
      case 3 -> renameColumn(table);
      case 4, 5 -> widenColumn(table);
      case 6 -> renameTable(table);
      case 7 -> recreateTable(table);
      case 8, 9 -> saveOrRestoreTable(table);
      default -> List.of(createView());
    };
  }

  Step.Write createView() {
    ExpressionGenerator expressions = new ExpressionGenerator(choices, schema, features);
    Relation select = new QueryGenerator(choices, schema, expressions).generateNestedSelect(0);
    String name = Step.DATASET + ".view" + schema.getViewCount();
    schema.putView(select.withSql(name), select.sql());
    return Step.Write.of(
        expressions.buildStatement("CREATE OR REPLACE VIEW " + name + " AS " + select.sql()));
  }

  private Step.Write defineTable(String name, boolean isLarge) {
    boolean hasKey = choices.drawBoolean(45);
    List<Table.Column> columns = new ArrayList<>();
    List<String> primaryKey = new ArrayList<>(hasKey ? List.of(JOIN_COLUMN) : List.of());
    columns.add(
        new Table.Column(
            JOIN_COLUMN,
            choices.pickOne(
                isLarge
                    ? ColumnType.SMALLINT.listWiderTypes()
                    : ColumnType.listTypes(TypeFamily.INTEGER)),
            hasKey));
    Table.Column second = generateColumn(columns);
    if (hasKey && KEY_FAMILIES.contains(second.type().getFamily()) && choices.drawBoolean(60)) {
      columns.add(choices.drawInt(0, 1), new Table.Column(second.name(), second.type(), true));
      primaryKey.add(choices.drawInt(0, 1), second.name());
    }
    for (int count = choices.drawInt(isLarge ? 4 : 1, 6); count > 0; count--) {
      columns.add(choices.drawBoolean(15) ? 0 : columns.size(), generateColumn(columns));
    }
    Table table = new Table(name, List.copyOf(columns), List.copyOf(primaryKey), isLarge);
    schema.putTable(table);
    return new Step.Write(
        List.of(
            Step.Write.createSqlOperation(
                Statement.of(
                    table.toCreateStatement()
                        + (choices.drawBoolean(35) ? generateClustering(table) : "")))),
        List.of(Statement.of(table.toCreateStatement())));
  }

  private String generateClustering(Table table) {
    List<String> names =
        table.columns().stream()
            .filter(column -> column.type() != ColumnType.JSON)
            .map(Table.Column::name)
            .toList();
    return " CLUSTER BY (" + String.join(", ", choices.pickSome(names, 1, 2)) + ")";
  }

  private Table.Column generateColumn(List<Table.Column> existingColumns) {
    while (true) {
      TypeFamily family =
          choices.pickOne(
              choices.drawBoolean(45)
                  ? List.of(
                      TypeFamily.INTEGER, TypeFamily.TEXT, TypeFamily.TEXT, TypeFamily.TIMESTAMP)
                  : List.of(TypeFamily.values()));
      List<String> names =
          family.listUnusedNames(existingColumns.stream().map(Table.Column::name).toList());
      if (!names.isEmpty()) {
        return new Table.Column(
            choices.pickOne(names), choices.pickOne(ColumnType.listTypes(family)), false);
      }
    }
  }

  private List<Step> addColumn(Table table) {
    Table.Column column = generateColumn(table.columns());
    schema.putTable(
        table.withColumns(Stream.concat(table.columns().stream(), Stream.of(column)).toList()));
    if (schema.hasNaturalView()) {
      schema.clearViews();
    }
    return List.of(alterTable(table, "ADD COLUMN " + column.toDefinition()));
  }

  /** Drops the last column: DuckDB cannot drop one that precedes a key column. */
  private List<Step> dropColumn(Table table) {
    Table.Column column = table.columns().getLast();
    if (column.isRequired()
        || column.name().equals(JOIN_COLUMN)
        || table.listNonKeyColumns().size() < 2) {
      return List.of();
    }
    Table altered = table.withColumns(table.columns().subList(0, table.columns().size() - 1));
    schema.putTable(altered);
    schema.clearViews();
    // A clustering column cannot be dropped.
    Statement recluster =
        Statement.of("ALTER TABLE " + table.getQualifiedName() + generateClustering(altered));
    return List.of(
        new Step.Write(List.of(Step.Write.createSqlOperation(recluster)), List.of()),
        alterTable(table, "DROP COLUMN " + column.name()));
  }

  private List<Step> renameColumn(Table table) {
    Table.Column column = choices.pickOne(table.listNonKeyColumns());
    List<String> names = column.type().getFamily().listUnusedNames(table.listColumnNames());
    if (names.isEmpty() || column.name().equals(JOIN_COLUMN)) {
      return List.of();
    }
    String name = choices.pickOne(names);
    replaceColumn(table, column, new Table.Column(name, column.type(), false));
    schema.clearViews();
    return List.of(alterTable(table, "RENAME COLUMN " + column.name() + " TO " + name));
  }

  private List<Step> widenColumn(Table table) {
    List<Table.Column> candidates =
        table.listNonKeyColumns().stream()
            .filter(column -> !column.type().listWiderTypes().isEmpty())
            .toList();
    if (candidates.isEmpty()) {
      return List.of();
    }
    Table.Column column = choices.pickOne(candidates);
    ColumnType type = choices.pickOne(column.type().listWiderTypes());
    replaceColumn(table, column, new Table.Column(column.name(), type, false));
    return List.of(alterTable(table, "ALTER COLUMN " + column.name() + " TYPE " + type.getSql()));
  }

  private List<Step> renameTable(Table table) {
    Table renamed =
        new Table("t" + tableCount++, table.columns(), table.primaryKey(), table.isLarge());
    schema.removeTable(table);
    schema.putTable(renamed);
    schema.clearViews();
    // A restore follows the table's identity, which the reference does not model.
    savedTable = null;
    return List.of(alterTable(table, "RENAME TO " + renamed.name()));
  }

  private List<Step> recreateTable(Table table) {
    if (table.isLarge()) {
      return List.of();
    }
    if (choices.drawBoolean(25)) {
      return List.of(Step.Write.of(Statement.of("TRUNCATE " + table.getQualifiedName())));
    }
    schema.clearViews();
    Step create = defineTable(table.name(), false);
    return choices.drawBoolean(50)
        ? List.of(create)
        : List.of(Step.Write.of(Statement.of("DROP TABLE " + table.getQualifiedName())), create);
  }

  private List<Step> saveOrRestoreTable(Table table) {
    Table restored = savedTable;
    if (restored == null) {
      return List.of(saveTable(table));
    }
    savedTable = null;
    schema.putTable(restored);
    schema.clearViews();
    return List.of(
        new Step.Write(
            List.of(Step.Write.createTableOperation("restore", restored.getQualifiedName())),
            List.of(
                Statement.of(restored.toCreateStatement()),
                Statement.of(
                    "INSERT INTO " + restored.getQualifiedName() + " FROM main.saved_rows"))));
  }

  Step saveTable(Table table) {
    savedTable = table;
    return new Step.RestorePoint(
        "CREATE OR REPLACE TABLE main.saved_rows AS FROM " + table.getQualifiedName());
  }

  private void replaceColumn(Table table, Table.Column oldColumn, Table.Column newColumn) {
    schema.putTable(
        table.withColumns(
            table.columns().stream()
                .map(column -> column.equals(oldColumn) ? newColumn : column)
                .toList()));
  }

  private static Step alterTable(Table table, String action) {
    return Step.Write.of(Statement.of("ALTER TABLE " + table.getQualifiedName() + " " + action));
  }
}
