package dev.lockstep.query.sql.filter;

import dev.lockstep.format.schema.TypeKind;
import dev.lockstep.query.sql.template.Fragment;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A necessary condition on the rows of a scan, in terms of column names and unevaluated constants.
 */
public sealed interface Condition {
  static Condition all() {
    return new And(List.of());
  }

  static Condition none() {
    return new Or(List.of());
  }

  /** A normalized column reference; {@code qualifier} is empty if it has none. */
  record ColumnName(String qualifier, String name) {}

  enum Operator {
    IN,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    BETWEEN,
    IS_NULL,
    IS_NOT_NULL
  }

  record And(List<Condition> operands) implements Condition {}

  record Or(List<Condition> operands) implements Condition {}

  /** A function that is applied to a time column. */
  sealed interface Conversion {
    record Cast(TypeKind kind) implements Conversion {}

    record Truncation(Fragment unit) implements Conversion {}

    record ZoneChange(Fragment zone) implements Conversion {}

    record Bucket(Fragment width) implements Conversion {}

    /** Only the outermost conversion can be this one, since it gives a number. */
    record Year() implements Conversion {}
  }

  /** Compares the result of applying {@code conversions}, in their order, to {@code column}. */
  record Comparison(
      ColumnName column, List<Conversion> conversions, Operator operator, List<Fragment> constants)
      implements Condition {}

  /**
   * The condition of an enclosing statement that reads this one as a view.
   *
   * @param resolver maps an output column of the view to the column that it comes from
   */
  record Inherited(Function<String, Optional<ColumnName>> resolver) implements Condition {}

  /** Renames columns. A comparison on a column that has no new name becomes {@link #all}. */
  default Condition mapColumns(Function<ColumnName, Optional<ColumnName>> mapping) {
    return switch (this) {
      case And(var operands) ->
          new And(
              operands.stream()
                  .map(operand -> operand.mapColumns(mapping))
                  .filter(operand -> !operand.equals(all()))
                  .toList());
      case Or(var operands) ->
          new Or(operands.stream().map(operand -> operand.mapColumns(mapping)).toList());
      case Comparison(var column, var conversions, var operator, var constants) ->
          mapping
              .apply(column)
              .<Condition>map(mapped -> new Comparison(mapped, conversions, operator, constants))
              .orElse(all());
      case Inherited(var resolver) -> new Inherited(name -> resolver.apply(name).flatMap(mapping));
    };
  }
}
