package dev.lockstep.sql.postgres.scope;

import dev.lockstep.sql.postgres.Call;
import dev.lockstep.sql.postgres.SetFunctions;
import dev.lockstep.sql.postgres.function.FunctionRules;

/** Counts the calls of one query level that do not compute one value from one row. */
public final class CallCounts {
  private int setFunctionCount;
  private int aggregateCount;

  /** Counts a call outside FROM. */
  public void countCall(Call call) {
    if (SetFunctions.isSetReturning(call.name())) {
      setFunctionCount++;
    }
    if (FunctionRules.isAggregate(call.name())
        || call.name().equals("grouping")
        || call.clauses().window() != null) {
      aggregateCount++;
    }
  }

  public int getSetFunctionCount() {
    return setFunctionCount;
  }

  /** Includes window functions. */
  public int getAggregateCount() {
    return aggregateCount;
  }
}
