package dev.lockstep.executor.expression;

import static java.util.Objects.requireNonNull;

import dev.lockstep.executor.expression.Expression.Call;
import dev.lockstep.executor.expression.Expression.Constant;
import dev.lockstep.executor.expression.ValueType.Kind;
import dev.lockstep.scan.vector.Layout;
import dev.lockstep.scan.vector.Vector;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** {@code x IN (a, b, ...)}. */
final class InLists {
  private InLists() {}

  static Evaluator createEvaluator(Call call, EvaluationContext context) {
    Expression input = call.arguments().getFirst();
    List<Expression> candidates = call.arguments().subList(1, call.arguments().size());
    boolean hasSqlEquality = !input.type().isFloating() && input.type().kind() != Kind.INTERVAL;
    if (!hasSqlEquality || !candidates.stream().allMatch(Constant.class::isInstance)) {
      return Evaluator.create(
          new Call(
              "or",
              candidates.stream()
                  .map(candidate -> Expression.createPredicate("=", input, candidate))
                  .toList(),
              ValueType.BOOLEAN),
          context);
    }
    Set<@Nullable Object> values = new HashSet<>();
    candidates.forEach(candidate -> values.add(((Constant) candidate).value()));
    long[] sortedLongs =
        values.stream()
            .filter(Long.class::isInstance)
            .mapToLong(value -> (Long) requireNonNull(value))
            .sorted()
            .toArray();
    boolean hasNull = values.contains(null);
    Evaluator evaluator = Evaluator.create(input, context);
    Vector result = new Vector(Layout.LONGS);
    return batch -> {
      Vector tested = evaluator.evaluate(batch);
      result.reset(Layout.LONGS, batch.rowCount());
      result.addNulls(tested);
      long[] output = result.getLongs();
      for (int i = 0; i < batch.rowCount(); i++) {
        boolean isFound =
            tested.getLayout() == Layout.LONGS
                ? Arrays.binarySearch(sortedLongs, tested.getLongs()[i]) >= 0
                : values.contains(tested.getValue(i));
        output[i] = isFound ? 1 : 0;
        if (hasNull && !isFound) {
          result.setNull(i);
        }
      }
      return result;
    };
  }
}
