package dev.lockstep.executor.expression;

import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.ColumnRef;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.scan.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Extracts a value from JSON or from a list once for both comparisons of a BETWEEN. */
final class SharedOperands {
  private static final Set<String> COMPARISONS = Set.of("<", "<=", ">", ">=");

  private SharedOperands() {}

  /** Returns whether {@code conjuncts} are two comparisons of one extraction with constants. */
  static boolean isRange(List<Expression> conjuncts) {
    Expression operand = conjuncts.size() == 2 ? findExtraction(conjuncts.getFirst()) : null;
    return operand != null && operand.equals(findExtraction(conjuncts.getLast()));
  }

  private static @Nullable Expression findExtraction(Expression conjunct) {
    return conjunct instanceof Call comparison
            && COMPARISONS.contains(comparison.name())
            && comparison.arguments().getLast() instanceof Constant
            && comparison.arguments().getFirst() instanceof Call operand
            && (JsonFunctions.isNumberExtraction(operand)
                || NestedKernels.isDefined(operand.name()))
        ? operand
        : null;
  }

  /** Gives each two adjacent conjuncts that are a range their own AND. */
  static Call groupRanges(Call conjunction) {
    List<Expression> conjuncts = new ArrayList<>(conjunction.arguments());
    for (int index = 0; index + 1 < conjuncts.size(); index++) {
      if (isRange(conjuncts.subList(index, index + 2))) {
        conjuncts.set(
            index,
            Expression.createPredicate("and", conjuncts.get(index), conjuncts.remove(index + 1)));
      }
    }
    return new Call(conjunction.name(), conjuncts, conjunction.type());
  }

  static Evaluator createRangeEvaluator(Call range, EvaluationContext context) {
    Expression operand = requireNonNull(findExtraction(range.arguments().getFirst()));
    List<Expression> comparisons =
        range.arguments().stream()
            .map(Call.class::cast)
            .map(
                call ->
                    Expression.createPredicate(
                        call.name(), new ColumnRef(0, operand.type()), call.arguments().getLast()))
            .toList();
    Evaluator values = Evaluator.create(operand, context);
    Evaluator test = Evaluator.create(Expression.combineConjuncts(comparisons), context);
    return batch -> test.evaluate(new Batch(List.of(values.evaluate(batch)), batch.rowCount()));
  }
}
