package dev.lockstep.executor.plan;

import com.google.common.collect.Lists;
import dev.lockstep.executor.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

/** One term of an ORDER BY. */
public record SortKey(Expression expression, boolean descending, boolean nullsFirst) {
  public static List<Expression> listExpressions(List<SortKey> keys) {
    return Lists.transform(keys, SortKey::expression);
  }

  static List<SortKey> rewriteAll(List<SortKey> keys, UnaryOperator<Expression> rewriter) {
    return keys.stream()
        .map(key -> new SortKey(rewriter.apply(key.expression), key.descending, key.nullsFirst))
        .toList();
  }
}
