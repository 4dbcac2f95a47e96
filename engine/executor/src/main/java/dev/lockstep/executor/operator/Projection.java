package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.EvaluationContext;
import dev.lockstep.executor.expression.Evaluator;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.scan.vector.Batch;
import dev.lockstep.scan.vector.Vector;
import java.util.Arrays;
import java.util.List;

/** Evaluates a list of expressions without parameters. It serves one thread. */
public final class Projection {
  private final Evaluator[] evaluators;
  private final Vector[] results;
  private final List<Vector> resultList;

  public Projection(List<? extends Expression> expressions, EvaluationContext context) {
    evaluators = new Evaluator[expressions.size()];
    for (int i = 0; i < evaluators.length; i++) {
      evaluators[i] = Evaluator.create(expressions.get(i), context);
    }
    results = new Vector[evaluators.length];
    resultList = Arrays.asList(results);
  }

  /** Returns one vector per expression, valid until the next call and while {@code batch} is. */
  public Batch evaluate(Batch batch) {
    for (int i = 0; i < evaluators.length; i++) {
      results[i] = evaluators[i].evaluate(batch);
    }
    return new Batch(resultList, batch.rowCount());
  }
}
