package dev.lockstep.query.rewrite.defect;

import static dev.lockstep.query.rewrite.defect.ImpliedJoinKeys.AND;
import static dev.lockstep.query.rewrite.defect.ImpliedJoinKeys.EQUAL;
import static dev.lockstep.query.rewrite.defect.ImpliedJoinKeys.NOT_DISTINCT;
import static dev.lockstep.query.rewrite.defect.ImpliedJoinKeys.OR;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.lockstep.common.ErrorCode;
import dev.lockstep.common.LockstepException;
import dev.lockstep.duckdb.Execution;
import dev.lockstep.query.rewrite.QueryDraft;
import dev.lockstep.query.rewrite.Rewrite;
import dev.lockstep.query.rewrite.Rewrites;
import dev.lockstep.query.sql.filter.ConditionParser;
import dev.lockstep.query.sql.syntax.Ast;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Simplifies WHERE and ON conditions such as {@code 'x' = 'all' OR a = b} and {@code NOT (a <> b)},
 * in which DuckDB finds no join key without its expression rewriter. It descends only to operands
 * for which NULL has the effect of FALSE.
 */
public final class ConditionSimplifier implements Rewrite {
  private static final Set<String> CONDITION_CLASSES =
      Set.of("BETWEEN", "CASE", "COMPARISON", "CONJUNCTION");

  @Override
  public boolean mayApplyTo(JsonNode query) {
    return occursIn(query);
  }

  @Override
  public void rewriteQuery(QueryDraft query) {
    query.rewriteTree(tree -> simplifyQuery(query.getExecution(), tree));
  }

  static boolean occursIn(JsonNode query) {
    return Ast.containsNode(query, ConditionSimplifier::appliesTo);
  }

  private static boolean appliesTo(JsonNode node) {
    JsonNode condition = getCondition(node);
    return condition.isObject()
        && ImpliedJoinKeys.listOperands(condition, AND).stream()
            .filter(conjunct -> !isConstant(conjunct))
            .flatMap(ConditionSimplifier::streamLeaves)
            .anyMatch(leaf -> isConstant(leaf) || findPlainComparison(leaf).isPresent());
  }

  /** {@code query} must have its values inline. */
  private static void simplifyQuery(Execution execution, JsonNode query) {
    List<ObjectNode> nodes =
        Ast.listNodes(query).stream().filter(ConditionSimplifier::appliesTo).toList();
    IdentityHashMap<JsonNode, Boolean> values =
        evaluateConstants(
            execution,
            nodes.stream()
                .flatMap(node -> streamLeaves(getCondition(node)))
                .filter(ConditionSimplifier::isConstant)
                .toList());
    nodes.forEach(node -> new Simplification(values, new ArrayList<>()).simplifyCondition(node));
  }

  private static JsonNode getCondition(JsonNode node) {
    return node.path(ImpliedJoinKeys.getConditionField(node));
  }

  private static boolean isConstant(JsonNode node) {
    return ConditionParser.isConstant(node, CONDITION_CLASSES);
  }

  private static Stream<JsonNode> streamLeaves(JsonNode node) {
    if (isConstant(node)) {
      return Stream.of(node);
    }
    if (Ast.hasClass(node, "CONJUNCTION")) {
      return node.path("children").valueStream().flatMap(ConditionSimplifier::streamLeaves);
    }
    if (Ast.hasClass(node, "CASE") && isConstant(node.at("/case_checks/0/when_expr"))) {
      return Stream.concat(
              node.path("case_checks").valueStream().flatMap(JsonNode::valueStream),
              Stream.of(node.path("else_expr")))
          .flatMap(ConditionSimplifier::streamLeaves);
    }
    return Stream.of(node);
  }

  /** A constant that fails gets no value, so that the statement reports its error. */
  private static IdentityHashMap<JsonNode, Boolean> evaluateConstants(
      Execution execution, List<JsonNode> constants) {
    IdentityHashMap<JsonNode, Boolean> values = new IdentityHashMap<>();
    if (constants.isEmpty()) {
      return values;
    }
    ObjectNode select = Ast.createSelect(Ast.createBoolean(true));
    ArrayNode items = select.putArray("select_list");
    for (JsonNode constant : constants) {
      JsonNode isTrue =
          Ast.createComparison(
              NOT_DISTINCT, Ast.createCast(constant, "BOOLEAN"), Ast.createBoolean(true));
      items.add(Ast.createOperator("OPERATOR_TRY", List.of(isTrue)));
    }
    String row = Ast.formatQuery(execution, select).substring("SELECT ".length());
    if (Rewrites.changeResult(execution, "SELECT " + row)) {
      return values;
    }
    try {
      // Unlike a select list, VALUES refuses an aggregate, as the condition does.
      List<?> results = execution.queryAll("VALUES (" + row + ")").rows().getFirst();
      for (int index = 0; index < constants.size(); index++) {
        if (results.get(index) instanceof Boolean value) {
          values.put(constants.get(index), value);
        }
      }
    } catch (LockstepException e) {
      if (e.getCode() != ErrorCode.INVALID_SQL) {
        throw e;
      }
    }
    return values;
  }

  /** The work on one condition. {@code skippedOperands} are those that it no longer evaluates. */
  private record Simplification(
      IdentityHashMap<JsonNode, Boolean> constantValues, List<JsonNode> skippedOperands) {
    void simplifyCondition(ObjectNode node) {
      List<JsonNode> conjuncts =
          new ArrayList<>(ImpliedJoinKeys.listOperands(simplifyOperand(getCondition(node)), AND));
      // DuckDB must still check the names and types of what it no longer evaluates.
      for (JsonNode skipped : skippedOperands) {
        conjuncts.add(
            Ast.createCase(
                Ast.createBoolean(false),
                Ast.createCast(skipped, "BOOLEAN"),
                Ast.createBoolean(true)));
      }
      node.set(ImpliedJoinKeys.getConditionField(node), combineOperands(AND, conjuncts));
      ImpliedJoinKeys.addKeys(node);
    }

    private JsonNode simplifyOperand(JsonNode node) {
      Boolean value = constantValues.get(node);
      if (value != null) {
        return Ast.createBoolean(value);
      }
      return switch (Ast.getText(node, "class")) {
        case "CONJUNCTION" -> simplifyConjunction(node);
        case "CASE" -> simplifyCase(node);
        default -> findPlainComparison(node).orElse(node);
      };
    }

    private JsonNode simplifyConjunction(JsonNode node) {
      String type = Ast.getText(node, "type");
      JsonNode absorbing = Ast.createBoolean(type.equals(OR));
      List<JsonNode> operands = new ArrayList<>();
      for (JsonNode child : node.path("children")) {
        operands.addAll(ImpliedJoinKeys.listOperands(simplifyOperand(child), type));
      }
      operands.removeIf(Ast.createBoolean(type.equals(AND))::equals);
      if (operands.removeIf(absorbing::equals)) {
        skippedOperands.addAll(operands);
        return absorbing;
      }
      return combineOperands(type, operands);
    }

    private JsonNode simplifyCase(JsonNode node) {
      ArrayNode checks = node.withArray("case_checks");
      while (!checks.isEmpty()) {
        Boolean isTaken = constantValues.get(checks.get(0).path("when_expr"));
        if (isTaken == null) {
          return node;
        }
        JsonNode result = checks.remove(0).path("then_expr");
        if (isTaken) {
          skippedOperands.add(checks.isEmpty() ? node.path("else_expr") : node);
          return simplifyOperand(result);
        }
        skippedOperands.add(result);
      }
      return simplifyOperand(node.path("else_expr"));
    }
  }

  private static JsonNode combineOperands(String type, List<JsonNode> operands) {
    return switch (operands.size()) {
      case 0 -> Ast.createBoolean(type.equals(AND));
      case 1 -> operands.getFirst();
      default -> Ast.createOperator(type, operands);
    };
  }

  /** Returns the equality of two keys that is true for the same rows as {@code node}. */
  private static Optional<JsonNode> findPlainComparison(JsonNode node) {
    JsonNode first = node.at("/children/0");
    return switch (Ast.getText(node, "type")) {
      case "OPERATOR_NOT" ->
          switch (Ast.getText(first, "type")) {
            case "COMPARE_NOTEQUAL" -> compareKeys(EQUAL, first.path("left"), first.path("right"));
            case "COMPARE_DISTINCT_FROM" ->
                compareKeys(NOT_DISTINCT, first.path("left"), first.path("right"));
            default -> Optional.empty();
          };
      case "COMPARE_IN" ->
          node.path("children").size() == 2
              ? compareKeys(EQUAL, first, node.at("/children/1"))
              : Optional.empty();
      case EQUAL, NOT_DISTINCT -> {
        // The parser turns IS TRUE into a comparison of a cast.
        JsonNode left = node.path("left");
        JsonNode test =
            left.at("/type_expr/type_name").asText().equals("BOOLEAN") ? left.path("child") : left;
        yield node.at("/right/literal").equals(Ast.createBoolean(true).path("literal"))
                && (Ast.hasType(test, EQUAL) || Ast.hasType(test, NOT_DISTINCT))
            ? compareKeys(Ast.getText(test, "type"), test.path("left"), test.path("right"))
            : Optional.empty();
      }
      default -> Optional.empty();
    };
  }

  private static Optional<JsonNode> compareKeys(String type, JsonNode left, JsonNode right) {
    return ImpliedJoinKeys.isKey(left) && ImpliedJoinKeys.isKey(right)
        ? Optional.of(Ast.createComparison(type, left, right))
        : Optional.empty();
  }
}
