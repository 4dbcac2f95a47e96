package dev.lockstep.differential.grammar;

import dev.lockstep.differential.history.Query;
import dev.lockstep.differential.history.Statement;
import dev.lockstep.differential.history.Step;
import java.util.ArrayList;
import java.util.List;

/**
 * Generates a table that is clustered by tenant and loaded in time order, with late rows and wrong
 * clocks, and the lookups of dashboards. Outlier files and page indexes need that shape.
 */
final class TelemetrySteps {
  private static final int COMMIT_COUNT = 8;
  private static final int ROWS_PER_COMMIT = 50_000;

  private final Choices choices;
  private final Schema schema;
  private final Features features;
  private final Table.Column tenant;
  private final Table.Column time;
  private final Table table;

  TelemetrySteps(Choices choices, Schema schema, Features features) {
    this.choices = choices;
    this.schema = schema;
    this.features = features.withoutFallibleExpressions();
    tenant =
        choices.pickOne(
            List.of(
                createColumn("x", ColumnType.INTEGER),
                createColumn("x", ColumnType.BIGINT),
                createColumn("w", ColumnType.VARCHAR),
                createColumn("m", ColumnType.DECIMAL_18)));
    time =
        choices.pickOne(
            List.of(
                createColumn("d", ColumnType.DATE),
                createColumn("ts", ColumnType.TIMESTAMP),
                createColumn("tz", ColumnType.TIMESTAMPTZ)));
    List<Table.Column> columns =
        List.of(
            createColumn(DdlGenerator.JOIN_COLUMN, ColumnType.BIGINT),
            tenant,
            time,
            createColumn("v", ColumnType.VARCHAR));
    table = new Table("telemetry", columns, List.of(), /* isLarge= */ true);
  }

  List<Step> generateSteps() {
    schema.putTable(table);
    String clustering = " CLUSTER BY (%s, %s)".formatted(tenant.name(), time.name());
    List<Step> steps = new ArrayList<>();
    steps.add(
        new Step.Write(
            List.of(
                Step.Write.createSqlOperation(
                    Statement.of(table.toCreateStatement() + clustering))),
            List.of(Statement.of(table.toCreateStatement()))));
    for (int index = 0; index < COMMIT_COUNT; index++) {
      steps.add(generateLoad(index * ROWS_PER_COMMIT));
      if (index % 4 == 3) {
        steps.add(new Step.Compaction());
      }
      steps.addAll(choices.generateList(4, 8, this::generateRead));
      if (index >= COMMIT_COUNT / 2) {
        steps.add(generateCorrection());
      }
    }
    steps.add(new Step.Compaction());
    steps.addAll(choices.generateList(30, 30, this::generateRead));
    return steps;
  }

  private static Table.Column createColumn(String name, ColumnType type) {
    return new Table.Column(name, type, /* isRequired= */ false);
  }

  private Step generateLoad(int firstKey) {
    String denseTime =
        "TIMESTAMP '2024-03-09' + to_seconds(i * %d)"
            .formatted(time.type() == ColumnType.DATE ? 20 : 1);
    return Step.Write.of(
        Statement.of(
            "INSERT INTO %s SELECT i, %s, %s, md5(i::VARCHAR) FROM range(%d, %d) AS numbers(i)"
                .formatted(
                    table.getQualifiedName(),
                    mixValues(tenant, "i * 7 % 61", /* period= */ 53),
                    mixValues(time, denseTime, /* period= */ 211),
                    firstKey,
                    firstKey + ROWS_PER_COMMIT)));
  }

  /** Returns an expression that has a drawn value in one row of each {@code period}. */
  private String mixValues(Table.Column column, String commonSql, int period) {
    List<String> values =
        choices.generateList(12, 12, () -> column.type().drawValue(choices, 10).toTypedSql());
    return "CASE WHEN i %% %d = 0 THEN [%s][1 + i %% %d] ELSE (%s)::%s END"
        .formatted(
            period, String.join(", ", values), values.size(), commonSql, column.type().getSql());
  }

  private Step generateCorrection() {
    ExpressionGenerator expressions = new ExpressionGenerator(choices, schema, features);
    String statement =
        choices
            .pickOne("DELETE FROM %1$s", "UPDATE %1$s SET v = 'fixed'", "UPDATE %1$s SET %2$s")
            .formatted(table.getQualifiedName(), tenant.name() + " = " + drawTenant());
    return Step.Write.of(
        expressions.buildStatement(
            "%s WHERE %s = %s AND %s"
                .formatted(
                    statement, tenant.name(), drawTenant(), generatePredicate(expressions))));
  }

  private Step generateRead() {
    ExpressionGenerator expressions = new ExpressionGenerator(choices, schema, features);
    String tenantCondition =
        choices
            .pickOne("%1$s = %2$s", "%1$s = %2$s", "%1$s IN (%2$s, %3$s)", "%1$s >= %2$s", "TRUE")
            .formatted(tenant.name(), drawTenant(), drawTenant());
    boolean isGrouped = choices.drawBoolean(30);
    String sql =
        "SELECT %scount(*) AS row_count, sum(k) AS total, min(v) AS low, max(%s) AS high FROM %s WHERE %s AND %s%s"
            .formatted(
                isGrouped ? tenant.name() + ", " : "",
                time.name(),
                table.getQualifiedName(),
                tenantCondition,
                choices.drawBoolean(30) ? "TRUE" : generatePredicate(expressions),
                isGrouped ? " GROUP BY 1" : "");
    Query query = new Query(expressions.buildStatement(sql), List.of(), "", false);
    return choices.drawBoolean(15) ? new Step.DeferredRead(query) : new Step.Read(query);
  }

  private String generatePredicate(ExpressionGenerator expressions) {
    return choices.drawBoolean(60)
        ? expressions.generateComparison(time.name(), time.type().getFamily())
        : "(" + expressions.generatePredicate(table.toRelation().fields(), 1) + ")";
  }

  private String drawTenant() {
    return tenant.type().drawValue(choices, 0).toLiteral();
  }
}
