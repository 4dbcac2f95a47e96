package dev.lockstep.differential.grammar;

import com.google.common.base.Ascii;
import dev.lockstep.differential.history.Query;
import dev.lockstep.differential.history.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates the queries of one statement. Each nested query has one correct multiset of rows. */
final class QueryGenerator {
  private final Choices choices;
  private final Schema schema;
  private final ExpressionGenerator expressions;
  private final List<Relation> commonTables = new ArrayList<>();
  private boolean hasDefaultDataset;

  QueryGenerator(Choices choices, Schema schema, ExpressionGenerator expressions) {
    this.choices = choices;
    this.schema = schema;
    this.expressions = expressions;
  }

  Query generateQuery() {
    hasDefaultDataset = true;
    List<Table> largeTables = schema.listTables().stream().filter(Table::isLarge).toList();
    if (!largeTables.isEmpty() && choices.drawBoolean(50)) {
      return addOrderAndLimit(
          generateDashboardSelect(choices.pickOne(largeTables).toRelation()), 100);
    }
    if (choices.drawBoolean(45)) {
      return addOrderAndLimit(generateDashboardSelect(pickNamedRelation()), 40);
    }
    String withClause = choices.drawBoolean(20) ? generateWithClause() : "";
    Relation select = generateSelect(choices.pickOne(List.of(0, 0, 1, 1, 2)), true);
    return addOrderAndLimit(select.withSql(withClause + select.sql()), 20);
  }

  Relation generateSelect(int depth, boolean isTopLevel) {
    if (choices.drawBoolean(12)) {
      return generateStarSelect(depth);
    }
    SelectBuilder builder =
        new SelectBuilder(
            choices,
            expressions,
            generateFromClause(
                depth, choices.pickOne(isTopLevel ? List.of(1, 2, 3, 3) : List.of(1, 1, 2))));
    if (choices.drawBoolean(30)) {
      return builder.buildAggregation(isTopLevel);
    }
    Relation select = builder.buildProjection(20);
    if (choices.drawBoolean(12)) {
      Relation other =
          new SelectBuilder(choices, expressions, generateFromClause(0, 1))
              .buildCompatibleProjection(builder);
      return select.withSql(
          select.sql()
              + choices.pickOne(" UNION ", " UNION ", " EXCEPT ", " INTERSECT ")
              + choices.pickOne("", "ALL ")
              + other.sql());
    }
    return select;
  }

  /** Returns a query for a view, a CTE or a FROM clause. A LIMIT bounds the size of outer joins. */
  Relation generateNestedSelect(int depth) {
    Relation select = generateSelect(depth, false);
    boolean hasJoin = select.sql().contains(" JOIN ");
    return choices.drawBoolean(hasJoin ? 50 : 12)
        ? select.withSql(select.sql() + " ORDER BY ALL LIMIT " + choices.drawInt(1, 20))
        : select;
  }

  /** An aggregation or a row listing of one table, at times with a lookup in a second one. */
  private Relation generateDashboardSelect(Relation table) {
    Relation from = table;
    if (choices.drawBoolean(25)) {
      Relation left = table.withAlias(expressions.createAlias());
      Relation right = pickNamedRelation().withAlias(expressions.createAlias());
      from =
          new Relation(
              left.sql()
                  + choices.pickOne(" JOIN ", " LEFT JOIN ")
                  + right.sql()
                  + " ON "
                  + expressions.generateJoinCondition(left.fields(), right.fields(), 100),
              Stream.concat(left.fields().stream(), right.fields().stream()).toList());
    }
    SelectBuilder builder = new SelectBuilder(choices, expressions, from);
    return choices.drawBoolean(65) ? builder.buildAggregation(true) : builder.buildProjection(0);
  }

  private Relation generateStarSelect(int depth) {
    Relation source = generateSource(depth);
    List<Field> outputs =
        source.fields().stream()
            .map(field -> Field.createDerived(field.name(), field.family()))
            .toList();
    String star = choices.pickOne("*", "*", "COLUMNS(*)");
    if (outputs.size() > 1 && choices.drawBoolean(30)) {
      star = "* EXCLUDE (" + outputs.getFirst().name() + ")";
      outputs = outputs.subList(1, outputs.size());
    }
    return new Relation(
        "SELECT "
            + star
            + " FROM "
            + source.sql()
            + expressions.generateWhereClause(source.fields(), 70),
        outputs);
  }

  private Relation generateFromClause(int depth, int relationCount) {
    JoinBuilder joins = new JoinBuilder(choices, expressions, generateSource(depth));
    for (int index = 1; index < relationCount; index++) {
      joins.addJoin(generateSource(depth - index + 1), index == relationCount - 1);
    }
    return joins.buildRelation();
  }

  private Relation generateSource(int depth) {
    if (depth > 0 && choices.drawBoolean(45)) {
      Relation select = generateNestedSelect(depth - 1);
      return select.withSql("(" + select.sql() + ")").withAlias(expressions.createAlias());
    }
    return pickNamedRelation().withAlias(expressions.createAlias());
  }

  private Relation pickNamedRelation() {
    if (!commonTables.isEmpty() && choices.drawBoolean(50)) {
      return choices.pickOne(commonTables);
    }
    Relation relation = choices.pickOne(schema.listSmallRelations());
    String name = relation.sql().substring(Step.DATASET.length() + 1);
    boolean isShadowed = commonTables.stream().anyMatch(table -> table.sql().equals(name));
    return hasDefaultDataset && !isShadowed && choices.drawBoolean(30)
        ? relation.withSql(choices.pickOne(name, Ascii.toUpperCase(name)))
        : relation;
  }

  /** The CTE often shadows a table. */
  private String generateWithClause() {
    Relation select = generateNestedSelect(0);
    String name = choices.pickOne("cte", choices.pickOne(schema.listTables()).name());
    commonTables.add(select.withSql(name));
    return "WITH %s AS %s(%s) "
        .formatted(name, choices.pickOne("", "", "MATERIALIZED "), select.sql());
  }

  private Query addOrderAndLimit(Relation select, int limitPercent) {
    List<Integer> exactColumns =
        IntStream.range(0, select.fields().size())
            .filter(
                index -> !select.fields().get(index).name().startsWith(Query.APPROXIMATE_PREFIX))
            .boxed()
            .toList();
    boolean hasLimit = choices.drawBoolean(limitPercent);
    List<Integer> sortColumns =
        choices.drawBoolean(hasLimit ? 95 : 40) ? choices.pickSome(exactColumns, 1, 3) : List.of();
    String sortKeys =
        sortColumns.stream()
            .map(
                index ->
                    choices.pickOne(Integer.toString(index + 1), select.fields().get(index).name())
                        + choices.pickOne("", " DESC")
                        + choices.pickOne("", "", "", " NULLS FIRST", " NULLS LAST"))
            .collect(Collectors.joining(", "));
    // A name that two columns share may sort by the other one, so whole rows are then compared.
    if (!sortColumns.isEmpty()
        && select.fields().stream().map(Field::name).distinct().count() < select.fields().size()) {
      sortColumns = exactColumns;
      sortKeys +=
          exactColumns.stream().map(index -> ", " + (index + 1)).collect(Collectors.joining());
    }
    return new Query(
        expressions.buildStatement(
            select.sql() + (sortKeys.isEmpty() ? "" : " ORDER BY " + sortKeys)),
        sortColumns,
        hasLimit
            ? " LIMIT "
                + choices.pickOne("1", "3", "10", "100")
                + choices.pickOne("", "", "", "", " OFFSET 2")
            : "",
        false);
  }
}
