package dev.lockstep.executor.plan;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The analyses and rewrites of expressions that the optimizer needs. */
public final class Expressions {
  /** Repeated substitution can double an expression at every level of a statement. */
  private static final int MAX_SUBSTITUTED_COLUMN_REFS = 64;

  /** Functions that are NULL if any argument is. */
  private static final Set<String> STRICT_FUNCTIONS =
      Set.of(
          "=",
          "!=",
          "<",
          "<=",
          ">",
          ">=",
          "+",
          "-",
          "*",
          "/",
          "~~",
          "!~~",
          "~~*",
          "not",
          "cast",
          "lower",
          "upper",
          "date_trunc");

  private Expressions() {}

  /** Replaces each column with its definition, unless the result would be very large. */
  public static Optional<Expression> substituteColumns(
      Expression expression, List<? extends Expression> definitions) {
    Expression substituted = expression.replaceColumns(column -> definitions.get(column.index()));
    return countColumnRefs(substituted)
            <= Math.max(MAX_SUBSTITUTED_COLUMN_REFS, countColumnRefs(expression))
        ? Optional.of(substituted)
        : Optional.empty();
  }

  static boolean isLarge(Expression expression) {
    return countColumnRefs(expression) > MAX_SUBSTITUTED_COLUMN_REFS;
  }

  private static int countColumnRefs(Expression expression) {
    int count = expression instanceof ColumnRef ? 1 : 0;
    if (expression instanceof Call call) {
      for (Expression argument : call.arguments()) {
        count += countColumnRefs(argument);
      }
    }
    return count;
  }

  /** Returns whether all columns of {@code expression} have an index below {@code end}. */
  public static boolean readsOnlyBefore(Expression expression, int end) {
    return expression.listColumns().length() <= end;
  }

  /** Returns whether all columns of {@code expression} have an index of at least {@code start}. */
  public static boolean readsOnlyFrom(Expression expression, int start) {
    return expression.listColumns().previousSetBit(start - 1) < 0;
  }

  public static Expression shiftColumns(Expression expression, int distance) {
    return expression.remapColumns(index -> index + distance);
  }

  /**
   * Adapts {@code expression} to an input that has only {@code keptColumns}, in ascending order.
   */
  public static Expression compactColumns(Expression expression, BitSet keptColumns) {
    return expression.remapColumns(index -> keptColumns.get(0, index).cardinality());
  }

  static BitSet listColumns(Iterable<? extends Expression> expressions) {
    BitSet columns = new BitSet();
    expressions.forEach(expression -> columns.or(expression.listColumns()));
    return columns;
  }

  static List<Expression> rewriteAll(
      List<? extends Expression> expressions, UnaryOperator<Expression> rewriter) {
    return expressions.stream().map(rewriter).toList();
  }

  public static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }

  /** Returns true only if {@code predicate} fails when all of {@code nullColumns} are NULL. */
  static boolean rejectsNulls(Expression predicate, IntPredicate nullColumns) {
    if (!(predicate instanceof Call call)) {
      return propagatesNulls(predicate, nullColumns);
    }
    return switch (call.name()) {
      case "and" ->
          call.arguments().stream().anyMatch(operand -> rejectsNulls(operand, nullColumns));
      case "or" ->
          call.arguments().stream().allMatch(operand -> rejectsNulls(operand, nullColumns));
      case "is_not_null", "in" -> propagatesNulls(call.arguments().getFirst(), nullColumns);
      default -> propagatesNulls(call, nullColumns);
    };
  }

  private static boolean propagatesNulls(Expression expression, IntPredicate nullColumns) {
    return switch (expression) {
      case ColumnRef column -> nullColumns.test(column.index());
      case Call call ->
          STRICT_FUNCTIONS.contains(call.name())
              && call.arguments().stream()
                  .anyMatch(argument -> propagatesNulls(argument, nullColumns));
      default -> false;
    };
  }

  /** Returns the conjuncts of {@code predicate}, and those that all branches of an OR share. */
  static List<Expression> extractConjuncts(Expression predicate) {
    List<Expression> conjuncts = new ArrayList<>();
    for (Expression conjunct : predicate.splitConjuncts()) {
      if (conjunct instanceof Call call && call.name().equals("or")) {
        List<Expression> shared = new ArrayList<>(call.arguments().getFirst().splitConjuncts());
        call.arguments().forEach(branch -> shared.retainAll(branch.splitConjuncts()));
        conjuncts.addAll(shared);
      }
      conjuncts.add(conjunct);
    }
    return conjuncts;
  }

  /**
   * Returns a predicate that is true wherever {@code predicate} is, and consists of those operands
   * of its AND and OR that {@code isUsable} accepts.
   */
  static Optional<Expression> findImpliedPredicate(
      Expression predicate, Predicate<Expression> isUsable) {
    if (!(predicate instanceof Call call
        && (call.name().equals("and") || call.name().equals("or")))) {
      return Optional.of(predicate).filter(part -> isUsable.test(part) && !canFailByRow(part));
    }
    List<Expression> operands =
        call.arguments().stream()
            .flatMap(operand -> findImpliedPredicate(operand, isUsable).stream())
            .toList();
    if (operands.isEmpty()
        || (call.name().equals("or") && operands.size() < call.arguments().size())) {
      return Optional.empty();
    }
    return Optional.of(
        operands.size() == 1 ? operands.getFirst() : new Call(call.name(), operands, call.type()));
  }

  /** Returns whether {@code predicate} has the same value for all rows of a partition. */
  public static boolean readsOnlyKeys(Expression predicate, List<Expression> partitionKeys) {
    BitSet columns = predicate.listColumns();
    for (Expression key : partitionKeys) {
      if (key instanceof ColumnRef column && !key.type().isFloating()) {
        columns.clear(column.index());
      }
    }
    return columns.isEmpty();
  }

  /** Another operand may guard such a predicate. A constant operand fails on all rows or none. */
  private static boolean canFailByRow(Expression predicate) {
    return predicate instanceof Call call
        && new Call(
                call.name(),
                rewriteAll(
                    call.arguments(),
                    operand ->
                        operand.listColumns().isEmpty()
                            ? new Constant(null, operand.type())
                            : operand),
                call.type())
            .canFail();
  }
}
