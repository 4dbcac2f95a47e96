package dev.lockstep.differential.grammar;

import com.google.common.base.Ascii;
import dev.lockstep.differential.history.DecimalOperands;
import dev.lockstep.differential.history.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Builds one SELECT, without ORDER BY and LIMIT, on a given FROM clause. */
final class SelectBuilder {
  private final Choices choices;
  private final ExpressionGenerator expressions;
  private final List<Field> scope;
  private final String source;
  private final List<String> items = new ArrayList<>();
  private final List<Field> outputs = new ArrayList<>();

  /** For each column, the group that it shares with the other operand of a set operation. */
  private final List<Integer> groupIds = new ArrayList<>();

  SelectBuilder(Choices choices, ExpressionGenerator expressions, Relation from) {
    this.choices = choices;
    this.expressions = expressions;
    scope = from.fields();
    source = " FROM " + from.sql() + expressions.generateWhereClause(scope, 70);
  }

  Relation buildProjection(int windowPercent) {
    choices.pickSome(scope, 1, 4).forEach(this::addScalar);
    String qualifyClause = "";
    if (choices.drawBoolean(windowPercent)) {
      addWindowFunction();
      if (choices.drawBoolean(25)) {
        qualifyClause = " QUALIFY rank() OVER (ORDER BY " + choices.pickOne(scope).sql() + ") <= 3";
      }
    }
    return buildRelation(choices.drawBoolean(12) ? "DISTINCT " : "", qualifyClause);
  }

  /** Only a top-level query has approximate columns, since nothing may be computed from them. */
  Relation buildAggregation(boolean isTopLevel) {
    List<String> keys = choices.pickSome(scope, 0, 2).stream().map(this::addScalar).toList();
    choices.pickSome(scope, 1, 3).forEach(field -> addAggregate(field, isTopLevel));
    String clauses = "";
    if (!keys.isEmpty()) {
      boolean hasOnlyColumns = scope.stream().map(Field::sql).toList().containsAll(keys);
      String keyList = hasOnlyColumns ? String.join(", ", keys) : keys.size() == 1 ? "1" : "1, 2";
      clauses =
          " GROUP BY "
              + switch (choices.drawInt(0, 9)) {
                case 0 ->
                    choices.pickOne("ROLLUP", "CUBE")
                        + " ("
                        + (spellsOneKeyTwice(keys) ? "1, 2" : keyList)
                        + ")";
                case 1, 2, 3 -> "ALL";
                default -> keyList;
              };
    }
    if (choices.drawBoolean(12)) {
      clauses += " HAVING " + expressions.generateComparison("count(*)", TypeFamily.INTEGER);
    }
    return buildRelation("", clauses);
  }

  /** The reference gets such grouping sets wrong, and the cluster refuses them. */
  private static boolean spellsOneKeyTwice(List<String> keys) {
    return keys.stream()
        .anyMatch(key -> keys.stream().anyMatch(other -> other.endsWith("." + key)));
  }

  /** Builds a SELECT that a set operation can combine with that of {@code first}. */
  Relation buildCompatibleProjection(SelectBuilder first) {
    groupIds.addAll(first.groupIds);
    first.outputs.forEach(
        field -> addItem(expressions.generateExpression(field.family(), scope, 0), field.family()));
    return buildRelation("", "");
  }

  private Relation buildRelation(String modifier, String clauses) {
    return new Relation(
        "SELECT " + modifier + String.join(", ", items) + source + clauses, List.copyOf(outputs));
  }

  private String addScalar(Field field) {
    if (choices.drawBoolean(55) && !Field.listNames(outputs).contains(field.name())) {
      items.add(markItem(field.sql(), field.family(), field.name()));
      outputs.add(Field.createDerived(field.name(), field.family()));
      return field.sql();
    }
    String sql =
        expressions.generateExpression(field.family(), scope, choices.pickOne(List.of(0, 1, 1, 2)));
    addItem(sql, field.family());
    return sql;
  }

  private void addAggregate(Field field, boolean isTopLevel) {
    TypeFamily family = field.family();
    String filter =
        choices.drawBoolean(12)
            ? " FILTER (WHERE " + expressions.generatePredicate(scope, 0) + ")"
            : "";
    boolean isNumeric =
        family == TypeFamily.INTEGER || family == TypeFamily.DECIMAL || family == TypeFamily.FLOAT;
    if (isTopLevel && isNumeric && choices.drawBoolean(family == TypeFamily.FLOAT ? 60 : 20)) {
      String name = Query.APPROXIMATE_PREFIX + outputs.size();
      String function = family == TypeFamily.FLOAT ? choices.pickOne("sum", "avg") : "avg";
      // A derived float can be large and negative, and cancel in an order-dependent way.
      String argument =
          family == TypeFamily.FLOAT && field.baseTable() == null
              ? "abs(" + field.sql() + ")"
              : field.sql();
      items.add("%s(%s)%s AS %s".formatted(function, argument, filter, name));
      outputs.add(Field.createDerived(name, TypeFamily.FLOAT));
    } else if (choices.drawBoolean(35)) {
      addItem(
          "count("
              + choices.pickOne("*", "*", field.sql(), "DISTINCT " + field.sql())
              + ")"
              + filter,
          TypeFamily.INTEGER);
    } else {
      String argument =
          choices.drawBoolean(80) ? field.sql() : expressions.generateExpression(family, scope, 1);
      addItem(
          choices.pickOne(Templates.listAggregates(family)).replace("#", argument) + filter,
          family);
    }
  }

  private void addWindowFunction() {
    Field field = choices.pickOne(scope);
    String window =
        " OVER ("
            + (choices.drawBoolean(60) ? "PARTITION BY " + choices.pickOne(scope).sql() + " " : "")
            + "ORDER BY "
            + choices.pickOne(scope).sql()
            + choices.pickOne("", " DESC");
    // Functions that distinguish peers need an order in which only identical rows tie.
    String totalWindow =
        window
            + scope.stream()
                .filter(Field::isQualified)
                .map(other -> ", " + other.sql())
                .collect(Collectors.joining());
    String aggregate =
        choices.pickOne(Templates.listAggregates(field.family())).replace("#", field.sql());
    switch (choices.drawInt(0, 5)) {
      case 0 ->
          addItem(
              choices.pickOne("rank()", "dense_rank()", "count(*)") + window + ")",
              TypeFamily.INTEGER);
      case 1 -> addItem("row_number()" + totalWindow + ")", TypeFamily.INTEGER);
      case 2 ->
          addItem(
              choices.pickOne("lag(", "lead(", "first_value(")
                  + field.sql()
                  + ")"
                  + totalWindow
                  + ")",
              field.family());
      case 3 -> addItem(aggregate + totalWindow + " ROWS 2 PRECEDING)", field.family());
      default -> addItem(aggregate + window + ")", field.family());
    }
  }

  private String markItem(String sql, TypeFamily family, String columnName) {
    while (groupIds.size() <= items.size()) {
      groupIds.add(expressions.createGroupId());
    }
    return family == TypeFamily.DECIMAL
        ? DecimalOperands.markOperand(groupIds.get(items.size()), sql, columnName)
        : sql;
  }

  /** The alias often shadows an input column. */
  private void addItem(String sql, TypeFamily family) {
    List<String> names = family.listUnusedNames(Field.listNames(outputs));
    String name =
        names.isEmpty() || choices.drawBoolean(40)
            ? Ascii.toLowerCase(family.name()) + "_" + outputs.size()
            : choices.pickOne(names);
    items.add(markItem(sql, family, "") + " AS " + name);
    outputs.add(Field.createDerived(name, family));
  }
}
