package dev.lockstep.differential.grammar;

import dev.lockstep.differential.history.DecimalOperands;
import dev.lockstep.differential.history.Query;
import dev.lockstep.differential.history.Step;
import java.util.List;
import java.util.stream.Stream;

/** Generates statements that an optimizer is likely to rewrite, in DuckDB or in the node. */
record RewritableStatements(Choices choices, Schema schema, Features features) {
  Step generateRead(Table table) {
    ExpressionGenerator expressions = createExpressionGenerator();
    Relation left = table.toRelation().withAlias(expressions.createAlias());
    String from =
        switch (choices.drawInt(0, 2)) {
          case 0 -> left.sql() + " WHERE " + generateCondition(expressions, left.fields(), 2);
          case 1 -> generateLatestRowJoin(expressions, table);
          default ->
              table.isLarge()
                  ? generateLatestRowJoin(expressions, table)
                  : generateJoin(expressions, left);
        };
    return new Step.Read(
        new Query(
            expressions.buildStatement("SELECT count(*) AS row_count FROM " + from),
            List.of(),
            "",
            false));
  }

  Step generateDelete(Table table) {
    ExpressionGenerator expressions = createExpressionGenerator();
    return Step.Write.of(
        expressions.buildStatement(
            "DELETE FROM %s WHERE %s"
                .formatted(
                    table.getQualifiedName(),
                    generateCondition(expressions, table.toRelation().fields(), 1))));
  }

  private ExpressionGenerator createExpressionGenerator() {
    return new ExpressionGenerator(choices, schema, features.withoutFallibleExpressions());
  }

  private String generateJoin(ExpressionGenerator expressions, Relation left) {
    Relation right =
        choices.pickOne(schema.listSmallRelations()).withAlias(expressions.createAlias());
    String key = expressions.generateJoinCondition(left.fields(), right.fields(), 70);
    List<Field> scope = Stream.concat(left.fields().stream(), right.fields().stream()).toList();
    return "%s %s JOIN %s ON %s"
        .formatted(
            left.sql(),
            choices.pickOne("INNER", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI"),
            right.sql(),
            combineOperands(
                expressions,
                choices
                    .pickOne("%s", "%s", "NOT (%s)", "(%s) = TRUE", "(%s) IS TRUE")
                    .formatted(key),
                generateCondition(expressions, scope, 0)));
  }

  /** Joins the last row of each group on a column that is not the group's key. */
  private String generateLatestRowJoin(ExpressionGenerator expressions, Table table) {
    List<String> names = table.listColumnNames();
    List<String> otherNames =
        names.stream().filter(name -> !name.equals(DdlGenerator.JOIN_COLUMN)).toList();
    String key = choices.pickOne(otherNames.isEmpty() ? names : otherNames);
    Field value = choices.pickOne(table.toRelation().fields());
    return """
        (SELECT DISTINCT ON (%1$s) %2$s AS latest FROM %3$s \
        WHERE %4$s >= (SELECT min(%4$s) FROM %3$s) ORDER BY %1$s, %5$s DESC) \
        JOIN (VALUES (%6$s)) AS chosen_values(chosen) ON latest = chosen"""
        .formatted(
            key,
            value.name(),
            table.getQualifiedName(),
            choices.pickOne(names),
            String.join(" DESC, ", choices.pickOne(names), value.name()),
            expressions.generateExpression(value.family(), List.of(), 0));
  }

  private String generateCondition(ExpressionGenerator expressions, List<Field> scope, int depth) {
    List<Field> dates = scope.stream().filter(field -> field.family() == TypeFamily.DATE).toList();
    if (!dates.isEmpty() && choices.drawBoolean(40)) {
      String unit = choices.pickOne("second", "minute", "hour", "day", "month");
      return expressions.generateComparison(
          "date_trunc('%s', %s)".formatted(unit, choices.pickOne(dates).sql()), TypeFamily.DATE);
    }
    List<Field> integers =
        scope.stream().filter(field -> field.family() == TypeFamily.INTEGER).toList();
    if (!integers.isEmpty() && choices.drawBoolean(15)) {
      return generateTextEquality(integers);
    }
    return depth == 0
        ? expressions.generatePredicate(scope, 0)
        : combineOperands(
            expressions,
            generateCondition(expressions, scope, depth - 1),
            generateCondition(expressions, scope, depth - 1));
  }

  /** Compares text with a number, to which plain DuckDB would round it. */
  private String generateTextEquality(List<Field> integers) {
    return "(%s::VARCHAR || '%s')%s %s"
        .formatted(
            choices.pickOne(integers).sql(),
            choices.pickOne("", ".0", ".4", ".5"),
            DecimalOperands.TEXT_MARK,
            choices
                .pickOne("= %s", "<> %s", "IN (%s, 1, 2)", "IS DISTINCT FROM %s")
                .formatted(choices.pickOne(choices.pickOne(integers).sql(), "1", "3.0")));
  }

  private String combineOperands(ExpressionGenerator expressions, String first, String second) {
    return choices
        .pickOne(
            "(%3$s OR %1$s)",
            "((%3$s AND %1$s) OR (%4$s AND %2$s))",
            "((%3$s OR %1$s) AND (%2$s OR %4$s))",
            "((%1$s AND %2$s) OR (%1$s AND %3$s))",
            "CASE WHEN %3$s THEN %1$s WHEN %4$s THEN %2$s END",
            "CASE WHEN %3$s THEN %4$s WHEN %2$s THEN %1$s ELSE %3$s END",
            "NOT (%3$s OR %1$s)")
        .formatted(first, second, generateConstant(expressions), generateConstant(expressions));
  }

  private String generateConstant(ExpressionGenerator expressions) {
    return choices.drawBoolean(25)
        ? choices.pickOne("TRUE", "FALSE", "NULL")
        : expressions.generateComparison(
            choices.pickOne("1::BIGINT", "7::BIGINT", "NULL::BIGINT"), TypeFamily.INTEGER);
  }
}
