package dev.lockstep.executor.rollup;

import dev.lockstep.executor.expression.Expression;
import dev.lockstep.executor.expression.TimeSteps;

/**
 * A grouping key of partial aggregates.
 *
 * @param stepMicros if above 1, {@code expression} is a timestamp column, of which only the {@link
 *     TimeSteps#createBucket bucket} is stored
 */
record Dimension(Expression expression, long stepMicros) {
  Expression createKey() {
    return stepMicros == 1 ? expression : TimeSteps.createBucket(expression, stepMicros);
  }
}
