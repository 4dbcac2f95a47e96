package dev.lockstep.query.sql.template;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.rewrite.Rewrites;
import dev.lockstep.query.rewrite.defect.QualifiedJoinKeys;
import dev.lockstep.query.sql.filter.ConditionParser;
import dev.lockstep.query.sql.filter.ConditionPushdown;
import dev.lockstep.query.sql.name.ExpandedViews;
import dev.lockstep.query.sql.name.RowCounts;
import dev.lockstep.query.sql.name.Scan;
import dev.lockstep.query.sql.name.TableReferences;
import dev.lockstep.query.sql.syntax.Allowlist;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.ColumnUsage;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Validates one syntax tree, rewrites it and has DuckDB format it. Used once. */
public final class TemplateCompiler {
  static final int MAX_PARAMETER_COUNT = 65_535;

  private final Execution execution;
  private final Slots slots;

  TemplateCompiler(Execution execution, Slots slots) {
    this.execution = execution;
    this.slots = slots;
  }

  Template compile(ObjectNode query) {
    Allowlist.check(query);
    Allowlist.checkIdentifiers(query);
    int parameterCount = addParameterSlots(query);
    ShowStatements.rewrite(execution, query);
    Set<Trait> traits = Trait.findAll(query);
    SessionKeywords keywords = SessionKeywords.find(query);
    preserveColumnNames(
        query,
        Rewrites.ALL.stream()
            .map(rewrite -> rewrite.matchChangedNodes(query))
            .reduce(TemplateCompiler::isSubstituted, Predicate::or));
    Rewrites.ALL.forEach(rewrite -> rewrite.rewriteCalls(query));
    for (ObjectNode node : Ast.listNodes(query)) {
      if (ClockFunctions.appliesTo(node)) {
        ClockFunctions.rewriteCall(node, slots);
      }
      SessionValue.find(node)
          .ifPresent(value -> Ast.replaceWithColumn(node, slots.addIdentifier(value.toVariable())));
    }
    ExpandedViews.hoistAll(query);
    TableReferences references = new TableReferences(query, slots);
    QualifiedJoinKeys.addKeys(
        query,
        (item, qualifier, column) -> references.requireColumn(query, item, qualifier, column));
    ColumnUsage usage = new ColumnUsage(query);
    ConditionPushdown pushdown =
        new ConditionPushdown(query, references, new ConditionParser(execution, slots));
    Set<JsonNode> usedTables = references.findUsedTables(query);
    List<Scan> scans =
        references.getReferences().stream()
            .map(
                table ->
                    new Scan(
                        table.dataset(),
                        table.name(),
                        table.subject(),
                        references.findColumnNames(table.node(), usage),
                        pushdown.getCondition(table.node()),
                        references.getKeyQualifiers(),
                        Set.copyOf(table.requiredColumns()),
                        !usedTables.contains(table.node())))
            .toList();
    references.addShortNameSlots();
    Rewrites.ALL.forEach(rewrite -> rewrite.rewriteClauses(query));
    return new Template(
        slots.split(formatChecked(query)),
        scans,
        parameterCount,
        traits,
        Rewrites.ALL.stream().filter(rewrite -> rewrite.mayApplyTo(query)).toList(),
        keywords,
        new SlotAnalysis(query, slots));
  }

  /** Returns the highest parameter number. */
  int addParameterSlots(JsonNode query) {
    int parameterCount = 0;
    for (JsonNode node : Ast.listNodes(query)) {
      if (Ast.hasClass(node, "PARAMETER")) {
        String identifier = Ast.getText(node, "identifier");
        Integer number = Ints.tryParse(identifier);
        if (number == null || number < 1 || number > MAX_PARAMETER_COUNT) {
          throw Ast.createError(
              "parameter $%s is not one of $1 to $%d".formatted(identifier, MAX_PARAMETER_COUNT));
        }
        slots.addParameter(number);
        parameterCount = Math.max(parameterCount, number);
      }
    }
    return parameterCount;
  }

  /**
   * DuckDB names a column after its expression, which must not show what the engine substitutes.
   */
  private void preserveColumnNames(JsonNode query, Predicate<JsonNode> isSubstituted) {
    Set<String> renamedTables = TableReferences.findCorrelatedNames(query);
    IdentityHashMap<ObjectNode, Fragment> names = new IdentityHashMap<>();
    for (JsonNode select : Ast.listNodes(query)) {
      // PIVOT puts the names of its aggregates into those of its columns if it has several.
      boolean hasPivotNames = select.path("aggregates").size() > 1;
      for (JsonNode item : select.path(hasPivotNames ? "aggregates" : "select_list")) {
        // A qualified column is named after its last part.
        boolean mayShowAlias =
            item.path("column_names").size() < 2
                && Ast.containsNode(item, node -> usesName(node, renamedTables));
        if (mayShowAlias && Ast.hasClass(item, "COLUMN_REF") && isNamedByExpression(item)) {
          ((ObjectNode) item).set("alias", item.path("column_names").path(0));
        } else if (isNamedByExpression(item)
            && (mayShowAlias || Ast.containsNode(item, isSubstituted))) {
          names.put(
              (ObjectNode) item, slots.splitColumnName(Ast.formatExpression(execution, item)));
        }
      }
    }
    names.forEach(
        (item, name) ->
            item.put(
                "alias",
                slots.addIdentifier((arguments, _) -> Identifiers.quote(name.render(arguments)))));
  }

  /** Returns whether {@code item} of a select list has no alias, and expands to no columns. */
  public static boolean isNamedByExpression(JsonNode item) {
    return Ast.getText(item, "alias").isEmpty()
        && Ast.listNodes(item, node -> !node.has("cte_map") && !RowCounts.isRowCount(node)).stream()
            .noneMatch(node -> Ast.hasClass(node, "STAR"));
  }

  private static boolean usesName(JsonNode node, Set<String> names) {
    // The path of a method call starts with its receiver, as in t.name.lower().
    return node.at(
            node.at("/qualified_name/path").size() > 1 ? "/qualified_name/path" : "/column_names")
        .valueStream()
        .anyMatch(part -> names.contains(Identifiers.normalize(part.asText())));
  }

  private static boolean isSubstituted(JsonNode node) {
    return Ast.hasType(node, "BASE_TABLE")
        || Ast.hasClass(node, "PARAMETER")
        || ClockFunctions.appliesTo(node)
        || QualifiedJoinKeys.appliesTo(node)
        || RowCounts.isRowCount(node)
        || SessionValue.find(node).isPresent();
  }

  /** Formats {@code query}, and checks that the text lost nothing and gained nothing forbidden. */
  private String formatChecked(JsonNode query) {
    String sql = Ast.formatQuery(execution, query);
    JsonNode reparsed = Ast.parse(execution, sql);
    Allowlist.check(reparsed);
    boolean namesUserTable =
        Ast.containsNode(
            reparsed,
            node ->
                Ast.hasType(node, "BASE_TABLE")
                    && !Ast.getText(node, "table_name")
                        .startsWith(ErrorTranslator.INTERNAL_PREFIX));
    Multiset<String> lost = HashMultiset.create(Ast.listScalars(query));
    Ast.listScalars(reparsed).forEach(lost::remove);
    if (namesUserTable || !lost.isEmpty()) {
      throw Ast.createError(
          "the statement uses syntax that is not supported: "
              + lost.stream()
                  .filter(scalar -> !scalar.contains(ErrorTranslator.INTERNAL_PREFIX))
                  .limit(3)
                  .toList());
    }
    return sql;
  }
}
