package dev.lockstep.query.sql.template;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.query.sql.syntax.Ast;
import dev.lockstep.query.sql.syntax.Functions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds the variables whose values DuckDB's binder can act on. It evaluates a constant argument,
 * and if that is NULL, as {@code nullif($1, 0)} can be, its plan omits the call and the other
 * arguments.
 */
final class EvaluatedVariables {
  /** These return NULL only for a NULL. */
  private static final Pattern STRICT_FUNCTION =
      Pattern.compile(
          "[-+*]|\\|\\||lower|upper|trunc|to_[a-z]+s|to_timestamp|epoch_ms|make_timestamp"
              + "|date_trunc|time_bucket|timezone|list_value");

  private final Slots slots;
  private final Set<Variable> evaluated = new HashSet<>();

  private EvaluatedVariables(Slots slots) {
    this.slots = slots;
  }

  static Set<Variable> findAll(JsonNode query, Slots slots) {
    EvaluatedVariables finder = new EvaluatedVariables(slots);
    var _ = finder.visitNode(query, new ArrayList<>());
    return finder.evaluated;
  }

  /** Adds the variables below {@code node} to {@code found}, and returns whether it is constant. */
  private boolean visitNode(JsonNode node, List<Variable> found) {
    Optional<Variable> variable = slots.findVariable(node);
    if (variable.isPresent()) {
      found.add(variable.get());
      return true;
    }
    int firstIndex = found.size();
    boolean isConstant = !readsRows(node);
    for (JsonNode child : node) {
      isConstant &= !child.isContainerNode() || visitNode(child, found);
    }
    if (isConstant && node.has("class") && !isStrict(node)) {
      evaluated.addAll(found.subList(firstIndex, found.size()));
    }
    return isConstant;
  }

  private static boolean readsRows(JsonNode node) {
    return Ast.getText(node, "class")
            .matches("COLUMN_REF|POSITIONAL_REFERENCE|STAR|SUBQUERY|WINDOW")
        || Functions.isAggregate(node);
  }

  private static boolean isStrict(JsonNode node) {
    return (Ast.hasClass(node, "CAST") && !node.path("try_cast").asBoolean())
        || STRICT_FUNCTION.matcher(Ast.getFunctionName(node)).matches();
  }
}
