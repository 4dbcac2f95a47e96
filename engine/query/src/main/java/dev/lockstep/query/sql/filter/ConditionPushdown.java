package dev.lockstep.query.sql.filter;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.sql.filter.Condition.ColumnName;
import dev.lockstep.query.sql.name.TableReferences;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds, for each scan, a condition such that removing any rows that fail it leaves the result
 * unchanged. It follows joins, simple subqueries and CTEs with a single reference.
 */
public final class ConditionPushdown {
  private static final Pattern PLAIN_NAME = Pattern.compile("[a-z_]\\w*");

  private final TableReferences references;
  private final ConditionParser parser;
  private final IdentityHashMap<JsonNode, List<Condition>> conditionsByTable =
      new IdentityHashMap<>();

  public ConditionPushdown(JsonNode query, TableReferences references, ConditionParser parser) {
    this.references = references;
    this.parser = parser;
    pushIntoQuery(query, new Condition.Inherited(name -> Optional.of(new ColumnName("", name))));
    for (JsonNode node : Ast.listNodes(query)) {
      // USING SAMPLE applies before WHERE, so pruning would change what it draws from.
      if (Ast.hasType(node, "SELECT_NODE") && !node.hasNonNull("sample")) {
        pushIntoRelation(node.path("from_table"), parser.parse(node.path("where_clause")));
      } else if (Ast.hasType(node, "JOIN")) {
        pushJoinCondition(node);
      } else if (Ast.hasType(node, "SHOW_REF")
          && Ast.getText(node, "show_type").equals("DESCRIBE")) {
        Ast.listNodes(node).stream()
            .filter(table -> Ast.hasType(table, "BASE_TABLE"))
            .forEach(table -> addCondition(table, Condition.none()));
      }
    }
  }

  public Condition getCondition(JsonNode table) {
    return new Condition.And(conditionsByTable.getOrDefault(table, List.of()));
  }

  private void addCondition(JsonNode table, Condition condition) {
    conditionsByTable.computeIfAbsent(table, _ -> new ArrayList<>()).add(condition);
  }

  /** ON restricts only a side whose unmatched rows are not part of the output. */
  private void pushJoinCondition(JsonNode join) {
    if (!Ast.getText(join, "ref_type").equals("REGULAR")) {
      return;
    }
    Condition condition = parser.parse(join.path("condition"));
    String joinType = Ast.getText(join, "join_type");
    if (Set.of("INNER", "RIGHT", "SEMI").contains(joinType)) {
      pushIntoSide(join, "left", condition);
    }
    if (Set.of("INNER", "LEFT", "SEMI", "ANTI").contains(joinType)) {
      pushIntoSide(join, "right", condition);
    }
  }

  /** Pushes a condition on the output of a FROM item. */
  private void pushIntoRelation(JsonNode relation, Condition condition) {
    if (condition.equals(Condition.all())
        || relation.hasNonNull("sample")
        || !relation.path("column_name_alias").isEmpty()) {
      return;
    }
    if (Ast.hasType(relation, "JOIN")) {
      pushIntoJoin(relation, condition);
      return;
    }
    String alias = Identifiers.normalize(Ast.getText(relation, "alias"));
    Condition own =
        condition.mapColumns(
            column ->
                Optional.of(new ColumnName("", column.name()))
                    .filter(_ -> column.qualifier().isEmpty() || column.qualifier().equals(alias)));
    if (Ast.hasType(relation, "SUBQUERY")) {
      pushIntoQuery(relation.path("subquery").path("node"), own);
    } else if (Ast.hasType(relation, "BASE_TABLE")) {
      addCondition(relation, own);
      references.findExclusiveCte(relation).ifPresent(query -> pushIntoQuery(query, own));
    }
  }

  /** WHERE restricts only a side that the join never pads with NULLs. */
  private void pushIntoJoin(JsonNode join, Condition condition) {
    String joinType = Ast.getText(join, "join_type");
    String refType = Ast.getText(join, "ref_type");
    if (!Set.of("REGULAR", "CROSS", "NATURAL", "ASOF").contains(refType)) {
      return;
    }
    if (Set.of("INNER", "LEFT", "SEMI", "ANTI").contains(joinType)) {
      pushIntoSide(join, "left", condition);
    }
    if (Set.of("INNER", "RIGHT").contains(joinType) && !refType.equals("ASOF")) {
      pushIntoSide(join, "right", condition);
    }
  }

  /** An unqualified name that a USING or NATURAL join shares hides other columns of that name. */
  private void pushIntoSide(JsonNode join, String side, Condition condition) {
    List<JsonNode> others =
        new ArrayList<>(
            Ast.listNodes(
                join.path(side.equals("left") ? "right" : "left"),
                node -> Ast.hasType(node, "JOIN")));
    if (side.equals("right")) {
      others.add(join); // The shared column may be the left side's, which can have another type.
    }
    pushIntoRelation(
        join.path(side),
        condition.mapColumns(
            column ->
                Optional.of(column)
                    .filter(
                        _ ->
                            !column.qualifier().isEmpty()
                                || others.stream()
                                    .noneMatch(other -> mayShare(other, column.name())))));
  }

  private static boolean mayShare(JsonNode join, String name) {
    return Ast.getText(join, "ref_type").equals("NATURAL")
        || Lists.transform(Ast.getTexts(join.path("using_columns")), Identifiers::normalize)
            .contains(name);
  }

  /** Pushes a condition on the output of a query through its select list. */
  private void pushIntoQuery(JsonNode query, Condition condition) {
    if (isTransparent(query)) {
      Function<String, Optional<ColumnName>> sources = mapOutputColumns(query);
      pushIntoRelation(
          query.path("from_table"), condition.mapColumns(column -> sources.apply(column.name())));
    }
  }

  /** Returns whether removing an input row can affect only output rows with its column values. */
  private static boolean isTransparent(JsonNode query) {
    return Ast.hasType(query, "SELECT_NODE")
        && !query.hasNonNull("sample")
        && !query.hasNonNull("qualify")
        && query.path("group_sets").size() <= 1
        && !Ast.containsNode(query.path("group_expressions"), node -> Ast.hasClass(node, "COLLATE"))
        && !Ast.containsNode(query.path("select_list"), node -> Ast.hasClass(node, "WINDOW"))
        && query
            .path("modifiers")
            .valueStream()
            .allMatch(
                modifier ->
                    Ast.hasType(modifier, "ORDER_MODIFIER")
                        || (Ast.hasType(modifier, "DISTINCT_MODIFIER")
                            && modifier.path("distinct_on_targets").isEmpty()));
  }

  /** DuckDB renames duplicate output names, so only lists whose names are certain are followed. */
  private static Function<String, Optional<ColumnName>> mapOutputColumns(JsonNode query) {
    JsonNode items = query.path("select_list");
    if (items.size() == 1
        && isPlainStar(items.path(0))
        && !Ast.hasType(query.path("from_table"), "JOIN")) {
      return name -> Optional.of(new ColumnName("", name));
    }
    Map<String, Optional<ColumnName>> sources = new HashMap<>();
    for (JsonNode item : items) {
      Optional<ColumnName> source = ConditionParser.findColumn(item);
      List<String> path = Ast.getTexts(item.path("column_names"));
      String alias = Ast.getText(item, "alias");
      String name =
          Identifiers.normalize(alias.isEmpty() && !path.isEmpty() ? path.getLast() : alias);
      boolean expands =
          Ast.containsNode(
              item,
              node ->
                  Ast.hasClass(node, "STAR")
                      || Ast.hasClass(node, "POSITIONAL_REFERENCE")
                      || Set.of("unnest", "unlist").contains(Ast.getFunctionName(node)));
      // The name of an unaliased constant, such as NULL, can equal an alias.
      if (expands
          || (name.isEmpty() && Ast.hasClass(item, "CONSTANT"))
          || (!name.isEmpty() && sources.put(name, source) != null)) {
        return _ -> Optional.empty();
      }
    }
    return name ->
        PLAIN_NAME.matcher(name).matches()
            ? sources.getOrDefault(name, Optional.empty())
            : Optional.empty();
  }

  public static boolean isPlainStar(JsonNode item) {
    return Ast.hasClass(item, "STAR")
        && !item.hasNonNull("expr")
        && Stream.of("alias", "relation_name").allMatch(field -> Ast.getText(item, field).isEmpty())
        && Stream.of("exclude_list", "qualified_exclude_list", "replace_list", "rename_list")
            .allMatch(field -> item.path(field).isEmpty());
  }
}
