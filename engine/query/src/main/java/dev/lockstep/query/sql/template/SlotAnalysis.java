package dev.lockstep.query.sql.template;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.lockstep.duckdb.ErrorTranslator;
import dev.lockstep.format.schema.Identifiers;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.Functions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Finds which variables of a template a plan can leave open. Instances compare by identity. */
public final class SlotAnalysis {
  private static final Set<String> TEMPORAL_TYPES =
      Set.of(
          "date", "timestamp", "datetime", "timestamptz", "timestamp with time zone", "interval");

  /** Functions that bind a slot as they bind a literal. */
  private static final Set<String> PLAIN_FUNCTIONS =
      Set.of("lower", "upper", "to_timestamp", "epoch_ms", "make_timestamp");

  private static final Set<String> PATTERN_OPERATORS =
      Set.of(
          "~~",
          "!~~",
          "~~*",
          "!~~*",
          "like_escape",
          "not_like_escape",
          "ilike_escape",
          "not_ilike_escape");

  /**
   * A variable of the template.
   *
   * @param level the lowest among its occurrences
   * @param isEvaluated whether its value can change the plan that DuckDB gives the inline value
   */
  public record Use(Variable variable, SlotLevel level, boolean isEvaluated) {}

  /**
   * The ancestors of a node.
   *
   * @param acceptsSlot whether the parent gives an untyped slot the type that it gives a literal
   * @param isCompared whether only casts separate the node from a comparison
   * @param isInOperand whether it is in an operand of a comparison that reads no column
   * @param isInName whether its text is part of a column name
   * @param isValueInName whether DuckDB builds that name, which then shows each substituted value
   * @param maxLevel the highest level that its clause allows
   */
  private record Position(
      boolean acceptsSlot,
      boolean isCompared,
      boolean isInOperand,
      boolean isInName,
      boolean isValueInName,
      SlotLevel maxLevel) {}

  private final Map<Variable, SlotLevel> levels = new LinkedHashMap<>();
  private final Set<String> partsOfNames = new HashSet<>();
  private final Multiset<Variable> occurrences = HashMultiset.create();
  private final List<Variable> comparedVariables = new ArrayList<>();
  private final List<Use> uses;
  private final boolean hasGroupingSets;
  private final boolean isVolatile;

  /** Analyzes a query whose session values have been replaced with placeholders. */
  SlotAnalysis(JsonNode query, Slots slots) {
    hasGroupingSets = Ast.containsNode(query, node -> node.path("group_sets").size() > 1);
    isVolatile = Ast.containsNode(query, Functions::hasVolatileValue);
    visitNode(query, new Position(false, false, false, false, false, SlotLevel.EXPRESSION), slots);
    slots.listVariables().forEach(variable -> levels.putIfAbsent(variable, SlotLevel.NEVER));
    Set<Variable> evaluated = EvaluatedVariables.findAll(query, slots);
    // The binder merges grouping keys whose values are equal.
    levels.forEach(
        (variable, level) -> {
          if (hasGroupingSets && level == SlotLevel.TYPED_VALUE) {
            evaluated.add(variable);
          }
        });
    uses =
        levels.entrySet().stream()
            .map(
                entry ->
                    new Use(entry.getKey(), entry.getValue(), evaluated.contains(entry.getKey())))
            .toList();
  }

  public List<Use> getUses() {
    return uses;
  }

  /** Returns the identifiers of the column references in expressions that name a column. */
  Set<String> getPartsOfNames() {
    return partsOfNames;
  }

  /** Returns the literals and parameters whose only occurrence is an operand of a comparison. */
  public List<Variable> listComparedVariables() {
    return comparedVariables.stream()
        .filter(variable -> variable.source() != Variable.Source.SESSION_VALUE)
        .filter(variable -> occurrences.count(variable) == 1)
        .toList();
  }

  boolean canBeSlot(Variable variable) {
    return levels.getOrDefault(variable, SlotLevel.NEVER) != SlotLevel.NEVER;
  }

  /** Returns whether it samples, or calls a function whose value DuckDB may freeze into a plan. */
  public boolean isVolatile() {
    return isVolatile;
  }

  private void visitNode(JsonNode node, Position position, Slots slots) {
    slots
        .findVariable(node)
        .ifPresent(
            variable -> {
              occurrences.add(variable);
              levels.merge(variable, chooseLevel(variable, position), Comparators::min);
            });
    if (position.isInName) {
      partsOfNames.addAll(Ast.getTexts(node.path("column_names")));
    }
    if (node.isArray()) {
      node.forEach(element -> visitNode(element, position, slots));
    } else if (node.has("class")) {
      boolean isComparison = isComparison(node); // Once, because it reads every operand.
      node.forEach(child -> visitOperands(node, isComparison, child, position, slots));
    } else {
      node.forEachEntry((field, child) -> visitClause(field, child, position, slots));
    }
  }

  private void visitClause(String field, JsonNode child, Position outer, Slots slots) {
    // With grouping sets, an expression that no longer equals a grouping key can still bind.
    SlotLevel maxLevel =
        switch (field) {
          case "where_clause", "condition" -> SlotLevel.PREDICATE;
          case "having", "qualify" -> hasGroupingSets ? SlotLevel.TYPED_VALUE : SlotLevel.PREDICATE;
          case "select_list", "group_expressions", "modifiers" ->
              hasGroupingSets ? SlotLevel.TYPED_VALUE : SlotLevel.EXPRESSION;
          default -> outer.maxLevel;
        };
    for (JsonNode element : child.isArray() ? child : List.of(child)) {
      boolean isPivotPart = field.equals("pivots") || field.equals("aggregates");
      boolean isComputedItem = field.equals("select_list") && !Ast.hasClass(element, "COLUMN_REF");
      boolean isInName = outer.isInName || isPivotPart || (isComputedItem && !hasOwnAlias(element));
      boolean isValueInName =
          outer.isValueInName
              || isPivotPart
              || (isComputedItem && Ast.getText(element, "alias").isEmpty());
      visitNode(
          element, new Position(false, false, false, isInName, isValueInName, maxLevel), slots);
    }
  }

  private static boolean hasOwnAlias(JsonNode item) {
    String alias = Ast.getText(item, "alias");
    return !alias.isEmpty() && !alias.startsWith(ErrorTranslator.INTERNAL_PREFIX);
  }

  private void visitOperands(
      JsonNode parent, boolean isComparison, JsonNode child, Position outer, Slots slots) {
    if (child.isArray() || (child.has("expression") && child.has("name"))) {
      child.forEach(element -> visitOperands(parent, isComparison, element, outer, slots));
    } else if (child.isObject()) {
      if (isComparison) {
        slots.findVariable(child).ifPresent(comparedVariables::add);
      }
      boolean isCast = Ast.hasClass(parent, "CAST") && !parent.path("try_cast").asBoolean();
      boolean isCompared = isComparison || (isCast && outer.isCompared);
      boolean isInOperand =
          outer.isInOperand
              || (isComparison
                  && !Ast.containsNode(
                      child,
                      node ->
                          Ast.hasClass(node, "COLUMN_REF") && slots.findVariable(node).isEmpty()));
      boolean acceptsSlot =
          isCompared
              || PLAIN_FUNCTIONS.contains(Ast.getFunctionName(parent))
              || (isCast
                  && (isInOperand
                      || TEMPORAL_TYPES.contains(
                          Identifiers.normalize(
                              Ast.getText(parent.path("type_expr"), "type_name")))));
      visitNode(
          child,
          new Position(
              acceptsSlot,
              isCompared,
              isInOperand,
              outer.isInName,
              outer.isValueInName,
              outer.maxLevel),
          slots);
    }
  }

  private static boolean isComparison(JsonNode node) {
    // Beside a string, a number literal and a typed number give the comparison different types.
    boolean mixesLiterals =
        node.valueStream()
                .flatMap(child -> child.isArray() ? child.valueStream() : Stream.of(child))
                .filter(child -> child.has("literal"))
                .map(child -> Ast.getText(child.path("literal"), "kind").equals("STRING"))
                .distinct()
                .count()
            > 1;
    return !mixesLiterals
        && (Ast.getText(node, "type").startsWith("COMPARE_")
            || PATTERN_OPERATORS.contains(Ast.getFunctionName(node)));
  }

  private static SlotLevel chooseLevel(Variable variable, Position position) {
    // A cached plan has the column names of the first statement that it served.
    if (position.isValueInName) {
      return SlotLevel.NEVER;
    }
    return switch (variable.source()) {
      case SESSION_VALUE ->
          variable.equals(SessionValue.SCHEMA.toVariable()) ? SlotLevel.NEVER : SlotLevel.ALWAYS;
      case PARAMETER -> position.acceptsSlot ? position.maxLevel : SlotLevel.TYPED_VALUE;
      case LITERAL ->
          position.acceptsSlot && !position.isInName ? position.maxLevel : SlotLevel.NEVER;
    };
  }
}
