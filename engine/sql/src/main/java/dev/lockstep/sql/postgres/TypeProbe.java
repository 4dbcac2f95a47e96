package dev.lockstep.sql.postgres;

import static java.util.Objects.requireNonNull;

import dev.lockstep.sql.postgres.parser.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A query without tables that asks DuckDB for the type of one operation. Its cache key has the
 * operands' types and not their values, so statements share the answer.
 */
final class TypeProbe {
  private static final Pattern CONSTANT_MARKER = Pattern.compile("\0(\\d+)[^\0]*\0");

  private final boolean dependsOnValues;
  private final List<String> columns = new ArrayList<>();
  private final List<String> constants = new ArrayList<>();
  private boolean hasOpaqueOperand;
  private boolean hasVariableScale;

  TypeProbe(boolean dependsOnValues) {
    this.dependsOnValues = dependsOnValues;
  }

  /** Returns the SQL that substitutes for {@code operand} in the operation. */
  String addOperand(Expression operand) {
    if (operand.isLambda() || operand.isNamedArgument()) {
      String header =
          operand.isLambda() ? operand.getLabel() : Cursor.quoteName(operand.getLabel()) + " := ";
      return header + addOperand(operand.getElements().getFirst());
    }
    SqlType type = operand.getType();
    hasOpaqueOperand |= type.equals(SqlType.OPAQUE);
    hasVariableScale |= type.hasVariableScale() && !dependsOnValues;
    if (operand.isConstant()) {
      String sql = operand.findSlot().map(Slots.Slot::getSampleSql).orElse(operand.getSql());
      constants.add(sql);
      // findConstant records the dependency of a slot.
      return dependsOnValues && operand.findConstant().isPresent()
          ? sql
          : "\0" + (constants.size() - 1) + type + "\0";
    }
    if (type.kind() == SqlType.Kind.UNKNOWN) {
      return operand.isUnboundParameter() ? "NULL" : operand.getSql();
    }
    // DuckDB folds a call with a NULL constant before it has resolved the result type.
    String name = "operand_" + columns.size();
    columns.add("CAST(NULL AS " + type.engineName() + ") AS " + name);
    return name;
  }

  String renderKey(String operation) {
    return "SELECT "
        + operation
        + (columns.isEmpty() ? "" : " FROM (SELECT " + String.join(", ", columns) + ")");
  }

  String renderQuery(String operation) {
    return CONSTANT_MARKER
        .matcher(renderKey(operation))
        .replaceAll(
            match ->
                Matcher.quoteReplacement(
                    constants.get(Integer.parseInt(requireNonNull(match.group(1))))));
  }

  boolean hasOpaqueOperand() {
    return hasOpaqueOperand;
  }

  /** Returns whether the scale of a DECIMAL result follows that of an operand, which varies. */
  boolean hasVariableScale() {
    return hasVariableScale;
  }
}
