package dev.lockstep.query.rewrite.cast;

import com.fasterxml.jackson.databind.JsonNode;
import dev.lockstep.query.rewrite.RewriteContext;
import dev.lockstep.query.rewrite.SerializedPlans;
import dev.lockstep.query.rewrite.StatementDraft;
import dev.lockstep.query.rewrite.cast.CommonTypeOperands.Column;
import dev.lockstep.query.rewrite.cast.CommonTypeOperands.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Gives {@link CommonTypeOperands} explicit casts, until the types in the plan are stable. */
final class OperandCaster {
  /** A cast can widen the operands of an outer construct, so each level of nesting takes a pass. */
  private static final int MAX_PASS_COUNT = 16;

  /** Bounds the heap for the markers that a probe adds to the syntax tree. */
  private static final int MAX_OPERAND_COUNT = 100_000;

  private OperandCaster() {}

  /**
   * Returns the SQL with casts, unchanged if it needs none, or empty if they do not bind.
   *
   * @param typeChooser returns the type for operands of the given types, or "" for no cast
   */
  static Optional<String> castOperands(
      StatementDraft statement, Rule rule, Function<List<JsonNode>, String> typeChooser) {
    RewriteContext context = statement.getContext();
    String sql = statement.getSql();
    Map<String, List<Column>> columnsByMarker = Map.of();
    for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
      CommonTypeOperands operands = new CommonTypeOperands(context.getExecution(), sql, rule);
      if (operands.countOperands() == 0) {
        return Optional.of(sql);
      }
      if (operands.countOperands() > MAX_OPERAND_COUNT) {
        break;
      }
      JsonNode plans =
          context.readPlans(
              operands.renderCasts(columnsByMarker, typeChooser, /* isProbe= */ true));
      if (plans.isEmpty()) {
        break;
      }
      Map<String, List<Column>> probed = findOperands(plans, rule);
      if (rule == Rule.EQUALITY && probed.values().stream().anyMatch(ComparedText::mixesTypes)) {
        break;
      }
      // Until the types are stable, a cast can have the scale of an operand that was rounded. A
      // comparison has the same type with and without casts.
      if (rule == Rule.EQUALITY || probed.equals(columnsByMarker)) {
        operands = new CommonTypeOperands(context.getExecution(), sql, rule);
        String widened = operands.renderCasts(probed, typeChooser, /* isProbe= */ false);
        return operands.hasCasts()
            ? Optional.of(widened).filter(_ -> !context.readPlans(widened).isEmpty())
            : Optional.of(sql);
      }
      columnsByMarker = probed;
    }
    return Optional.empty();
  }

  /** Returns what the {@code plans} of a probe have for each marker. */
  static Map<String, List<Column>> findOperands(JsonNode plans, Rule rule) {
    Map<String, List<Column>> columnsByMarker = new HashMap<>();
    for (JsonNode node : SerializedPlans.listNodes(plans)) {
      String marker =
          node.at("/case_checks/0/when_expr/children/0/children/0/value/value").asText();
      if (SerializedPlans.getName(node).equals("CASE_EXPR")
          && marker.startsWith(CommonTypeOperands.MARKER_PREFIX)) {
        List<Column> columns = columnsByMarker.computeIfAbsent(marker, _ -> new ArrayList<>());
        JsonNode operand = node.path("else_expr");
        Column column =
            new Column(
                operand.path("alias").asText(),
                rule == Rule.FIRST
                    ? NarrowingCasts.getValueType(operand)
                    : SerializedPlans.getType(node));
        if (!columns.contains(column)) {
          columns.add(column);
        }
      }
    }
    return columnsByMarker;
  }
}
