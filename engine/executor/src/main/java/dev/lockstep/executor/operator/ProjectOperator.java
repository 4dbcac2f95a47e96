package dev.lockstep.executor.operator;

import dev.lockstep.executor.expression.EvaluationContext;
import dev.lockstep.executor.expression.Expression;
import dev.lockstep.scan.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes one column per expression. */
public final class ProjectOperator extends StreamingOperator {
  private final List<Expression> expressions;
  private final EvaluationContext context;
  private final Projection projection;

  public ProjectOperator(Operator input, List<Expression> expressions, EvaluationContext context) {
    super(input, expressions);
    this.context = context;
    this.expressions = expressions;
    this.projection = new Projection(expressions, context);
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = input.readBatch();
    return batch == null ? null : projection.evaluate(batch);
  }

  @Override
  Operator copyWithInput(Operator newInput) {
    return new ProjectOperator(newInput, expressions, context);
  }

  @Override
  public boolean startStreaming() {
    return expressions.stream().noneMatch(Expression::canNeedDuckDb) && input.startStreaming();
  }
}
