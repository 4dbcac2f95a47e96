package dev.lockstep.query.bind;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.Literals;
import dev.lockstep.executor.expression.ValueType;
import dev.lockstep.query.rewrite.cast.JsonNumbers;
import dev.lockstep.query.sql.template.SlotLevel;
import dev.lockstep.sql.SqlLiterals;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The values of one statement, divided into slots and text that is planned as it stands. */
final class SlotValues {
  /** Stands in a key for a string, which takes the type that its context needs. */
  private static final Object UNTYPED = new Object();

  /** For each value, the type of its slot or else its text. */
  final List<Object> key = new ArrayList<>();

  private final List<List<Constant>> constants = new ArrayList<>();
  private final List<ResolvedStatement.VariableValue> values;
  private final SlotLevel minLevel;

  SlotValues(List<ResolvedStatement.VariableValue> values, SlotLevel minLevel) {
    this.values = values;
    this.minLevel = minLevel;
    for (ResolvedStatement.VariableValue value : values) {
      String sql = value.elements().getFirst();
      boolean isTyped = sql.startsWith("CAST(") || sql.startsWith("unhex(");
      boolean isString = sql.startsWith("'");
      if (value.getSlotLevel().compareTo(minLevel) >= 0
          && (isTyped || isString || Character.isDigit(sql.charAt(0)))) {
        Constant constant = Literals.parse(sql);
        constants.add(
            value.elements().size() == 1
                ? List.of(constant)
                : List.copyOf(Lists.transform(value.elements(), Literals::parse)));
        key.add(isString ? UNTYPED : constant.type());
      } else {
        constants.add(List.of());
        key.add(value.elements().size() == 1 ? sql : String.join(", ", value.elements()));
      }
    }
  }

  /**
   * Returns the SQL for one occurrence of a value, and adds a new parameter to {@code
   * valueIndexes}. Occurrences share a parameter only if it has its own type.
   */
  String renderValue(int valueIndex, List<Integer> valueIndexes, Map<Integer, String> typedSlots) {
    if (key.get(valueIndex) instanceof String sql) {
      return sql;
    }
    if (key.get(valueIndex) instanceof ValueType type) {
      return typedSlots.computeIfAbsent(
          valueIndex, _ -> SqlLiterals.cast(addParameter(valueIndex, valueIndexes), type));
    }
    return addParameter(valueIndex, valueIndexes);
  }

  private static String addParameter(int valueIndex, List<Integer> valueIndexes) {
    valueIndexes.add(valueIndex);
    return "$" + valueIndexes.size();
  }

  /**
   * Returns the same values, with the casts that {@link JsonNumbers} gives those at {@code
   * indexes}.
   */
  SlotValues castJsonNumbers(Set<Integer> indexes) {
    if (indexes.isEmpty()) {
      return this;
    }
    List<ResolvedStatement.VariableValue> cast = new ArrayList<>(values);
    for (int index : indexes) {
      List<String> elements = values.get(index).elements();
      checkSupported(
          Iterables.all(elements, JsonNumbers::isShortNumber), "long number compared with JSON");
      cast.set(
          index,
          new ResolvedStatement.VariableValue(
              Lists.transform(elements, JsonNumbers::castToDouble), values.get(index).use()));
    }
    return new SlotValues(cast, minLevel);
  }

  List<List<Constant>> listParameters(List<Integer> valueIndexes) {
    return Lists.transform(valueIndexes, constants::get);
  }
}
